# Merge into your Prometheus configuration, with your own targets. The rules need these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: zkpot-validator
    scheme: https
    tls_config:
      # A validator's certificate is self-signed. Clients pin its key, which Prometheus cannot do.
      insecure_skip_verify: true
    static_configs:
      - targets: ["127.0.0.1:7001"]

  - job_name: zkpot-agent
    static_configs:
      - targets: ["127.0.0.1:7002"]

  - job_name: zkpot-curator
    static_configs:
      - targets: ["127.0.0.1:7003"]
