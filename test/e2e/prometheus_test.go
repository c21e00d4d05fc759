//go:build linux && prometheus

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/plan"
)

var (
	selectorPattern = regexp.MustCompile(`\b((?:dasnet|process)_[a-z][a-z_]+)(\{[^}]*\})?`)
	// eventPattern matches a selector of the recording rule, and captures the counter and its other matcher.
	eventPattern = regexp.MustCompile(`dasnet:events:recent\{counter="(\w+)"(?:, ([^}]*))?\}`)
	// alternativesPattern matches a label matcher that lists values.
	alternativesPattern = regexp.MustCompile(`(\w+)=~"([\w|]+)"`)

	dashboardVariables = strings.NewReplacer("$job", "dasnet", "$instance", ".*", "$__rate_interval", "1m")
)

type prometheusServer struct {
	t       *testing.T
	address string
}

type prometheusRule struct{ Name, Query, Health, LastError, State string }

// callAPI decodes the data of a successful reply into data.
func (p prometheusServer) callAPI(path string, data any) error {
	response, err := http.Get("http://" + p.address + "/api/v1/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Data  any
		Error string
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error == "" {
		return err
	}
	return fmt.Errorf("GET %s: %s", path, reply.Error)
}

func (p prometheusServer) countSeries(expression string) int {
	var data struct{ Result []any }
	requireNoError(p.t, p.callAPI("query?query="+url.QueryEscape(expression), &data))
	return len(data.Result)
}

func (p prometheusServer) listRules() (rules []prometheusRule) {
	var data struct {
		Groups []struct{ Rules []prometheusRule }
	}
	requireNoError(p.t, p.callAPI("rules", &data))
	for _, group := range data.Groups {
		rules = append(rules, group.Rules...)
	}
	return rules
}

// requireSelectorsMatch waits until each selector in expression, and each value that it lists, matches a series.
func (p prometheusServer) requireSelectorsMatch(expression string) {
	for _, selector := range selectorPattern.FindAllString(eventPattern.ReplaceAllString(expression, "$1{$2}"), -1) {
		if strings.Contains(selector, "_tls_") {
			continue // A devnet's relays have no certificate.
		}
		selectors := []string{selector}
		if match := alternativesPattern.FindStringSubmatch(selector); match != nil {
			for value := range strings.SplitSeq(match[2], "|") {
				selectors = append(selectors, strings.Replace(selector, match[0], fmt.Sprintf("%s=%q", match[1], value), 1))
			}
		}
		for _, selector := range selectors {
			waitUntil(p.t, "a node exports "+selector, func() bool { return p.countSeries(selector) > 0 })
		}
	}
}

func startPrometheus(t *testing.T, address string, targets []string) prometheusServer {
	rulePath, err := filepath.Abs(filepath.Join(repositoryRoot, "deploy/prometheus/alerts.yml"))
	requireNoError(t, err)
	configPath := writeTestFile(t, "prometheus.yml", fmt.Sprintf(`
global: { scrape_interval: 2s, evaluation_interval: 1s }
rule_files: [%q]
scrape_configs: [{ job_name: dasnet, static_configs: [{ targets: ["%s"] }] }]
`, rulePath, strings.Join(targets, `", "`)))
	startProcess(t, "prometheus", "--config.file", configPath, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address, "--log.level", "warn")
	server := prometheusServer{t, address}
	waitUntil(t, "Prometheus answers", func() bool { return server.callAPI("query?query=1", nil) == nil })
	return server
}

func listDashboardQueries(t *testing.T) (queries []string) {
	type dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	for _, panel := range readJSONFile[dashboard](t, filepath.Join(repositoryRoot, "deploy/grafana/dasnet.json")).Panels {
		for _, target := range panel.Targets {
			queries = append(queries, dashboardVariables.Replace(target.Expr))
		}
	}
	return queries
}

// lintMetrics applies Prometheus's naming rules to the metrics at address.
func lintMetrics(t *testing.T, address string) {
	response, err := http.Get("http://" + address + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	command := exec.Command("promtool", "check", "metrics")
	command.Stdin = response.Body
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool check metrics of %s: %v\n%s", address, err, output)
	}
}

func TestPrometheusFindsEverySeriesOfTheAlertsAndTheDashboard(t *testing.T) {
	ports := plan.NewPortReservation(0)
	t.Cleanup(ports.Close)
	reserveAddress := func() string {
		port, err := ports.NextPort(plan.LoopbackAddress)
		requireNoError(t, err)
		return plan.JoinAddress(plan.LoopbackAddress, port)
	}
	t.Setenv("STATE_DIRECTORY", t.TempDir()) // Holds the gateway's record of its rollup.
	network := startDevnet(t, withSmallNetwork("--light", "0", "--interval", "2s")...)
	lightAddress, gatewayAddress, archiveDirectory := reserveAddress(), reserveAddress(), filepath.Join(t.TempDir(), "archive")
	requireNoError(t, os.Mkdir(archiveDirectory, 0o700))
	startDasnet(t, "light", "--network", network.getNetworkPath(), "--data-dir", t.TempDir(), "--http", lightAddress)
	startDasnet(t, "gateway", "--network", network.getNetworkPath(), "--archive", archiveDirectory, "--http", gatewayAddress)
	targets := []string{lightAddress, gatewayAddress}
	for _, node := range network.listNodes("producer", "storage", "relay") {
		targets = append(targets, node.HTTP)
	}
	server := startPrometheus(t, reserveAddress(), targets)
	waitUntil(t, "every node exports its version", func() bool { return server.countSeries(`dasnet_build_info{version!=""}`) == len(targets) })
	waitUntil(t, "every node with a data directory exports its size", func() bool {
		return server.countSeries("dasnet_data_size_bytes > 0 and dasnet_disk_available_bytes > 0") >= len(targets)-1
	})
	waitUntil(t, "the recording rule has a result", func() bool { return server.countSeries(`dasnet:events:recent{status="available"}`) == 1 })
	// A wrong validity hash creates the series of status 503.
	response, err := http.Get("http://" + strings.Repeat("0", 64) + "@" + gatewayAddress + "/get/0x00")
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the gateway answered %s, expected 503", response.Status)
	}

	for _, rule := range server.listRules() {
		server.requireSelectorsMatch(rule.Query)
		if rule.Health == "err" {
			t.Errorf("rule %s fails: %s", rule.Name, rule.LastError)
		}
	}
	for _, query := range listDashboardQueries(t) {
		server.countSeries(query)
		server.requireSelectorsMatch(query)
	}
	for _, address := range targets {
		lintMetrics(t, address)
	}
}
