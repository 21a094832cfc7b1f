version: "2"

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - exhaustive
    - forbidigo
    - gocheckcompilerdirectives
    - gochecknoinits
    - gocognit
    - gocritic
    - gosec
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    exhaustive:
      # All types but catalog.State. The pattern language has no "not".
      ignore-types: '([^e]|[^t]e|[^a]te|[^t]ate|[^S]tate|[^.]State|[^g]\.State)$'
    forbidigo:
      analyze-types: true
      forbid:
        - { pattern: '^gate\.Gate\.Present', msg: "a client's data must go through Gate.Confirm" }
        - { pattern: '^members\.Mesh\.(Members|MemberNames)$', msg: "code about data asks for a host's Keepers" }
    depguard:
      # Imports point one way:
      #   format → trust, rpc, api → host | site → snapshots → mesh → admin → ingest → front → node → cli
      rules:
        format:
          files: ["**/internal/format/**"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/trust, desc: formats stand alone }
            - { pkg: github.com/meshvault/meshvault/internal/rpc, desc: formats stand alone }
            - { pkg: github.com/meshvault/meshvault/internal/api, desc: formats stand alone }
        shared:
          files:
            - "**/internal/format/**"
            - "**/internal/trust/**"
            - "**/internal/config/**"
            - "**/internal/rpc/**"
            - "**/internal/api/**"
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/host, desc: hosts and nodes both build on this package }
            - { pkg: github.com/meshvault/meshvault/internal/site, desc: hosts and nodes both build on this package }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots, desc: hosts and nodes both build on this package }
            - { pkg: github.com/meshvault/meshvault/internal/mesh, desc: hosts and nodes both build on this package }
            - { pkg: github.com/meshvault/meshvault/internal/admin, desc: hosts and nodes both build on this package }
        host:
          files: ["**/internal/host/**"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/site, desc: a host reaches storage only through the API }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots, desc: a host reaches the catalog only through the API }
            - { pkg: github.com/meshvault/meshvault/internal/mesh, desc: a host reaches the catalog only through the API }
            - { pkg: github.com/meshvault/meshvault/internal/admin, desc: a host reaches the catalog only through the API }
            - { pkg: github.com/meshvault/meshvault/internal/front, desc: a host reaches a site only through the API }
            - { pkg: github.com/meshvault/meshvault/internal/ingest, desc: a host reaches a site only through the API }
        site:
          files: ["**/internal/site/**"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots, desc: "a site's storage knows nothing of other sites" }
            - { pkg: github.com/meshvault/meshvault/internal/mesh, desc: "a site's storage knows nothing of other sites" }
            - { pkg: github.com/meshvault/meshvault/internal/admin, desc: "a site's storage knows nothing of other sites" }
        snapshots:
          files: ["**/internal/snapshots/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/mesh, desc: a site lists and frees snapshots without talking to other sites }
            - { pkg: github.com/meshvault/meshvault/internal/admin, desc: a site lists and frees snapshots without talking to other sites }
        # Inside the catalog:
        #   ledger → settings → events → members → rebuild → machines → catalog
        catalog-parts:
          files: ["**/internal/snapshots/catalog/*/**", "!**/catalogtest/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog$, desc: a part writes through ledger.Appender }
        catalog-ledger:
          files: ["**/internal/snapshots/catalog/ledger/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/settings, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/events, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/members, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/machines, desc: a part of the catalog imports only those before it }
        catalog-settings:
          files: ["**/internal/snapshots/catalog/settings/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/events, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/members, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/machines, desc: a part of the catalog imports only those before it }
        catalog-events:
          files: ["**/internal/snapshots/catalog/events/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/members, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/machines, desc: a part of the catalog imports only those before it }
        catalog-members:
          files: ["**/internal/snapshots/catalog/members/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild, desc: a part of the catalog imports only those before it }
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/machines, desc: a part of the catalog imports only those before it }
        catalog-rebuild:
          files: ["**/internal/snapshots/catalog/rebuild/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/snapshots/catalog/machines, desc: a part of the catalog imports only those before it }
        storage:
          files: ["**/internal/site/**", "**/internal/snapshots/**", "**/internal/mesh/**", "**/internal/admin/**", "**/internal/ingest/**"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/host, desc: storage does not depend on its clients }
            - { pkg: github.com/meshvault/meshvault/internal/front, desc: storage does not depend on its front }
        wiring:
          files: ["**/internal/**", "!**/internal/cli/**", "!**/internal/node/**", "!**/meshtest/**", "!$test"]
          deny:
            - { pkg: github.com/meshvault/meshvault/internal/node, desc: only the command line starts a node }
            - { pkg: github.com/meshvault/meshvault/internal/cli, desc: nothing builds on the command line }
        s3:
          files: ["**/internal/s3/**"]
          list-mode: lax
          allow: [github.com/meshvault/meshvault/internal/s3, github.com/meshvault/meshvault/internal/budget]
          deny:
            - { pkg: github.com/meshvault/meshvault/, desc: the S3 protocol reaches storage only through bucket.Store }
        lab:
          files: ["**/test/lab/**", "**/cmd/meshvault-lab/**"]
          list-mode: lax
          allow: [github.com/meshvault/meshvault/test/lab]
          deny:
            - { pkg: github.com/meshvault/meshvault/, desc: the lab judges the product from outside }
    gocognit:
      min-complexity: 40
    gosec:
      excludes:
        - G104 # errcheck does this
        - G115 # flags every integer conversion, which is most of a byte format
        - G204 # running the command that the user names is a feature
        - G304 # and so is opening the file that the user names
        - G404 # math/rand gives jitter and seeded tests; keys come from crypto/rand
        - G702 # as G204
        - G703 # as G304
    nolintlint:
      require-explanation: true
      require-specific: true
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022] # QF are matters of taste; revive checks the ST ones
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: internal/(snapshots/gate/|buckets/(seal|rescue)\.go|buckets/across/points\.go|mesh/meshtest/)
        linters: [forbidigo] # these list what the site has confirmed already
        text: Gate.Confirm
      - path: (_test\.go|internal/snapshots/catalog/members/)
        linters: [forbidigo]
        text: Keepers
      - path: _test\.go
        linters: [gosec]
        text: "G30[126]|G122" # fixtures have the modes that users' files have, and nobody races them

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/meshvault/meshvault]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
