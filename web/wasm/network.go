//go:build js

package main

import "github.com/baltra/dasnet/light"

func parseNetwork(store light.Store, content []byte) (*light.Network, error) {
	return light.ParseNetwork(content)
}
