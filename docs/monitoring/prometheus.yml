# Scrapes decant with the monitor's certificate, which can read metrics and nothing else.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: decant-controller
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/decant/ca.pem
      cert_file: /etc/prometheus/decant/cert.pem
      key_file: /etc/prometheus/decant/key.pem
      server_name: controller.decant
    static_configs:
      - targets: ["192.0.2.1:7400"]

  - job_name: decant-agent
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/decant/ca.pem
      cert_file: /etc/prometheus/decant/cert.pem
      key_file: /etc/prometheus/decant/key.pem
      server_name: host.decant
    static_configs:
      - targets: ["192.0.2.10:7401", "192.0.2.11:7401"]
