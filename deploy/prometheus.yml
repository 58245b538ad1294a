global: { scrape_interval: 15s, evaluation_interval: 15s }
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quillhouse
    scheme: https
    tls_config: { ca_file: ca.pem }
    # Every node, by rack.
    static_configs:
      - { labels: { rack: a }, targets: ["a1.desk.example:7400"] }
      - { labels: { rack: b }, targets: ["b1.desk.example:7400"] }
      - { labels: { rack: c }, targets: ["c1.desk.example:7400"] }
