# Scrapes every node. docs/admin/monitoring.md says how to make the two files that it names.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cairn
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: cairn-authority.pem}
    authorization: {credentials_file: cairn.secret}
    static_configs:
      - targets: ["bb0:7423", "bb1:7423", "bb2:7423", "bb3:7423"]
