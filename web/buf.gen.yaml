version: v2
inputs:
  - directory: ../proto
    exclude_paths: [../proto/kestrel/v1/sequencer.proto]
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/client/gen
    opt: [target=ts, import_extension=none]
