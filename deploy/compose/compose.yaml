# A whole cluster in containers, with its dashboard. In this directory:
#
#   export OWNER=$(id -u):$(id -g)
#   docker compose run --rm --build kestrel init --topology topology.toml
#   docker compose up --detach
#   docker compose run --rm kestrel pay alice bob 2.75
#
# The wallet is then at http://localhost:7405, and Grafana at http://localhost:3000.

x-kestrel: &kestrel
  image: kestrel
  pull_policy: never
  user: ${OWNER:?set it to your user and group, as above}
  read_only: true
  cap_drop: [ALL]

# Docker cannot leave out exit status 5 as the systemd unit does, so it gives up instead.
x-node: &node
  <<: *kestrel
  restart: on-failure:5

services:
  # The command line. It alone sees every secret.
  kestrel:
    <<: *kestrel
    build: { context: ../.., dockerfile: deploy/Dockerfile }
    profiles: [tools]
    working_dir: /project
    volumes: [".:/project"]
    environment: { KESTREL_DIR: chain, KESTREL_WALLET: chain/wallet }

  base-0:
    <<: *node
    command: base
    volumes: ["./chain/machines/base-0:/var/lib/kestrel"]
  base-1:
    <<: *node
    command: base
    volumes: ["./chain/machines/base-1:/var/lib/kestrel"]
  base-2:
    <<: *node
    command: base
    volumes: ["./chain/machines/base-2:/var/lib/kestrel"]

  sequencer-0:
    <<: *node
    command: sequencer
    volumes: ["./chain/machines/sequencer-0:/var/lib/kestrel"]
  sequencer-1:
    <<: *node
    command: sequencer
    volumes: ["./chain/machines/sequencer-1:/var/lib/kestrel"]
  sequencer-2:
    <<: *node
    command: sequencer
    volumes: ["./chain/machines/sequencer-2:/var/lib/kestrel"]

  gateway-0:
    <<: *node
    command: gateway
    volumes: ["./chain/machines/gateway-0:/var/lib/kestrel"]
    ports: ["127.0.0.1:7403:7403"]
  gateway-1:
    <<: *node
    command: gateway
    volumes: ["./chain/machines/gateway-1:/var/lib/kestrel"]

  follower-0:
    <<: *node
    command: follower
    volumes: ["./chain/machines/follower-0:/var/lib/kestrel"]
    ports: ["127.0.0.1:7405:7405"]
  follower-1:
    <<: *node
    command: follower
    volumes: ["./chain/machines/follower-1:/var/lib/kestrel"]

  prometheus:
    image: prom/prometheus:v3.5.0
    volumes:
      - ../prometheus/prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../prometheus/alerts.yml:/etc/prometheus/alerts.yml:ro
      - ./chain/base-ca.crt:/etc/prometheus/base-ca.crt:ro
      - ./chain/base-targets.json:/etc/prometheus/base-targets.json:ro
      - ./chain/operator-ca.crt:/etc/prometheus/operator-ca.crt:ro
      - ./chain/operator-targets.json:/etc/prometheus/operator-targets.json:ro
    ports: ["127.0.0.1:9090:9090"]

  grafana:
    image: grafana/grafana:12.1.0
    environment: { GF_AUTH_ANONYMOUS_ENABLED: "true" }
    volumes:
      - ../grafana/datasource.yml:/etc/grafana/provisioning/datasources/kestrel.yml:ro
      - ../grafana/provider.yml:/etc/grafana/provisioning/dashboards/kestrel.yml:ro
      - ../grafana/dashboard.json:/etc/grafana/dashboards/kestrel.json:ro
    ports: ["127.0.0.1:3000:3000"]
