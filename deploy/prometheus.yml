# Scrapes the Dimora node on this machine. Node i serves HTTP on port 9640 + i by default.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: dimora
    static_configs:
      - targets: ["127.0.0.1:9640"]
