version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, misspell, nolintlint, unconvert, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    # Imports between the directories of internal/ point only to lower levels. Tests may import anything.
    # Nothing that light and client may import can import store, server or node, so that holds transitively too.
    depguard:
      rules:
        level-0-base:
          files: ["${config-path}/internal/base/**", "!$test"]
          list-mode: lax
          deny: &module
            - pkg: github.com/baltra/dasnet
              desc: imports must point to lower levels
          allow:
            - github.com/baltra/dasnet/internal/base
        level-1-crypto:
          files: ["${config-path}/internal/crypto/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
        level-1-square:
          files: ["${config-path}/internal/square/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/square
        level-2-protocol:
          files: ["${config-path}/internal/protocol/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
        level-3-transport:
          files: ["${config-path}/internal/transport/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
        level-3-store:
          files: ["${config-path}/internal/store/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/store
        level-4-sampler:
          files: ["${config-path}/internal/sampler/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
            - github.com/baltra/dasnet/internal/sampler
        level-4-retrieval:
          files: ["${config-path}/internal/retrieval/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
            - github.com/baltra/dasnet/internal/retrieval
        level-5-server:
          files: ["${config-path}/internal/server/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
            - github.com/baltra/dasnet/internal/store
            - github.com/baltra/dasnet/internal/sampler
            - github.com/baltra/dasnet/internal/retrieval
            - github.com/baltra/dasnet/internal/server
        level-6-node:
          files: ["${config-path}/internal/node/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
            - github.com/baltra/dasnet/internal/store
            - github.com/baltra/dasnet/internal/sampler
            - github.com/baltra/dasnet/internal/retrieval
            - github.com/baltra/dasnet/internal/server
            - github.com/baltra/dasnet/internal/node
            - github.com/baltra/dasnet/client
            - github.com/baltra/dasnet/light
        public-libraries:
          files: ["${config-path}/client/**", "${config-path}/light/**", "${config-path}/web/**", "!$test"]
          list-mode: lax
          deny: *module
          allow:
            - github.com/baltra/dasnet/internal/base
            - github.com/baltra/dasnet/internal/crypto
            - github.com/baltra/dasnet/internal/square
            - github.com/baltra/dasnet/internal/protocol
            - github.com/baltra/dasnet/internal/transport
            - github.com/baltra/dasnet/internal/sampler
            - github.com/baltra/dasnet/internal/retrieval
            - github.com/baltra/dasnet/client
            - github.com/baltra/dasnet/light
        level-7-devnet:
          files:
            - $all
            - "!$test"
            - "!${config-path}/cmd/**"
            - "!${config-path}/experiments/**" # a separate module of measurements
            - "!${config-path}/internal/devnet/**"
          list-mode: lax
          deny:
            - pkg: github.com/baltra/dasnet/internal/devnet
              desc: only cmd and tests may import the devnet
formatters:
  enable: [gofmt]
