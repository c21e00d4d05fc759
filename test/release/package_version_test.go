package release

import (
	"encoding/json"
	"regexp"
	"testing"
)

// releases lists the light link's and the npm package's version in each release.
var releases = []struct{ commit, linkVersion, packageVersion string }{
	{"680bb75", "3", "0.1.0"},
	{"af5d448", "4", "0.1.0"},
}

func TestPackageVersionChangesWithTheLinkVersion(t *testing.T) {
	var manifest struct{ Version string }
	requireNoError(t, json.Unmarshal([]byte(readFile(t, repository, "web/package.json")), &manifest))
	match := regexp.MustCompile(`(?i)protocolVersion += (\d+)`).FindStringSubmatch(readSources(t, "internal/transport/lightlink"))
	if match == nil {
		t.Fatal("package lightlink has no constant protocolVersion")
	}
	for _, release := range releases {
		if match[1] != release.linkVersion && manifest.Version == release.packageVersion {
			t.Errorf("package version %s has link version %s, but had %s in commit %s",
				manifest.Version, match[1], release.linkVersion, release.commit)
		}
	}
}
