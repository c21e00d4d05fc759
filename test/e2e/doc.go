// Package e2e tests the dasnet binary as its users run it, with real processes,
// sockets and disks. harness_test.go and devnet_harness_test.go start the processes.
package e2e
