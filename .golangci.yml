version: "2"
linters:
  default: standard
  enable:
    - copyloopvar
    - depguard
    - errorlint
    - intrange
    - misspell
    - nolintlint
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    # Imports point down the layers of docs/architecture.md. Tests may import anything.
    depguard:
      rules:
        ops:
          files: ["**/internal/ops/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        monitoring:
          files: ["**/internal/monitoring/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        mirror:
          files: ["**/internal/mirror/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        client:
          files: ["**/client/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/registry
            - pkg: github.com/rivenmoor/chainstore/internal/storage
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        registry:
          files: ["**/internal/registry/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        storage:
          files: ["**/internal/storage/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/registry
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        wire:
          files: ["**/internal/wire/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/registry
            - pkg: github.com/rivenmoor/chainstore/internal/storage
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        format:
          files: ["**/internal/format/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/registry
            - pkg: github.com/rivenmoor/chainstore/internal/storage
            - pkg: github.com/rivenmoor/chainstore/internal/wire
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/cli$
            - pkg: github.com/rivenmoor/chainstore/internal/ops
            - pkg: github.com/rivenmoor/chainstore/internal/gateway
            - pkg: github.com/rivenmoor/chainstore/internal/monitoring
            - pkg: github.com/rivenmoor/chainstore/internal/mirror
            - pkg: github.com/rivenmoor/chainstore/internal/server
            - pkg: github.com/rivenmoor/chainstore/internal/client
            - pkg: github.com/rivenmoor/chainstore/client
            - pkg: github.com/rivenmoor/chainstore/internal/registry
            - pkg: github.com/rivenmoor/chainstore/internal/storage
            - pkg: github.com/rivenmoor/chainstore/internal/wire
            - pkg: github.com/rivenmoor/chainstore/internal/format
            - pkg: github.com/rivenmoor/chainstore/internal/testing
        cli:
          files: ["**/internal/cli/**", "**/cmd/**", "!$test"]
          list-mode: lax
          allow: [github.com/rivenmoor/chainstore/internal/testing/scenario]
          deny:
            - pkg: github.com/rivenmoor/chainstore/internal/testing
  exclusions:
    presets:
      - std-error-handling
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  build-tags: [exclusive, knownbugs, long, tools, upgrade]
  allow-parallel-runners: true
