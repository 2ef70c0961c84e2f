#include "base/config.hpp"
#include "base/credential.hpp"
#include "base/file.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const std::string cluster_text = R"(secret = "0123456789abcdef"
lease = "2s"
cluster = "lab"
[archive]
url = "slow"
[[node]]
address = "b0:7420"
folder = "disk"
capacity = "2 GB"
[[node]]
address = "b1:7420"
folder = "/nvme"
capacity = 1048576
[[node]]
address = "[fd00::2]:7420"
folder = "/nvme"
capacity = "1GiB"
[[node]]
address = "b3:7420"
http_port = 9000
folder = "/nvme"
capacity = "1GiB"
)";

class Config : public testing::Test {
 protected:
  Config() { create_private_folder(folder_); }
  ~Config() override { fs::remove_all(folder_); }

  fs::path file_with(const std::string& text) const {
    std::ofstream(folder_ / "c.toml", std::ios::binary) << text;
    return folder_ / "c.toml";
  }

  template <class Load>
  static std::string complaint(Load load, const fs::path& file) {
    try {
      load(file);
    } catch (const Invalid& error) {
      return error.what();
    }
    return "accepted";
  }

  std::string complaint_after(const std::string& from, const std::string& to) const {
    return complaint(load_cluster_config, file_with(boost::replace_first_copy(cluster_text, from, to)));
  }

  struct Entry {
    int port = 0;
    std::string lines;
  };

  /// The HTTP ports of these nodes on one host. They must outlast a rewriting of the file.
  std::vector<int> pages_of(const std::vector<Entry>& nodes) const {
    std::string text = cluster_text.substr(0, cluster_text.find("[[node]]"));
    for (const auto& [port, lines] : nodes)
      text +=
          fmt::format("[[node]]\naddress = 'h:{0}'\nfolder = '{0}'\ncapacity = '1GB'\n{1}\n", port, lines);
    const ClusterConfig config = load_cluster_config(file_with(text));
    EXPECT_THAT(to_toml(config), Not(HasSubstr("catalog")));
    const ClusterConfig rewritten = load_cluster_config(file_with(to_toml(config)));
    std::vector<int> pages;
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      pages.push_back(config.http_port_of(node));
      EXPECT_EQ(rewritten.http_port_of(node), pages.back());
    }
    return pages;
  }

  fs::path folder_ = fs::temp_directory_path() / ("cairn-config-" + random_token(8));
};

TEST_F(Config, ReadsValuesAndDefaults) {
  const ClusterConfig config = load_cluster_config(file_with(cluster_text));
  EXPECT_EQ(config.lease, 2s);
  EXPECT_EQ(config.replace_after, 30s);
  ASSERT_EQ(config.nodes.size(), 4U);
  EXPECT_EQ(config.nodes[0].capacity_bytes, 2'000'000'000U);
  EXPECT_EQ(config.nodes[1].capacity_bytes, MiB);
  EXPECT_EQ(config.nodes[2].address, (Address{"fd00::2", 7420}));
  EXPECT_EQ(config.http_port_of(2), 7423);
  EXPECT_EQ(config.http_port_of(3), 9000);
}

TEST_F(Config, NodesOnAHostMayHavePortsInARow) {
  EXPECT_THAT(pages_of({{7420}, {7421}, {7422}, {7423}}), ElementsAre(0, 7424, 7425, 7426));
}

TEST_F(Config, RelativePathsStartAtTheFile) {
  const ClusterConfig config = load_cluster_config(fs::relative(file_with(cluster_text)));
  EXPECT_TRUE(config.nodes[0].folder.is_absolute());
  EXPECT_EQ(fs::weakly_canonical(config.nodes[0].folder), fs::canonical(folder_) / "disk");
  EXPECT_EQ(fs::weakly_canonical(config.archive.url), fs::canonical(folder_) / "slow");
  EXPECT_EQ(config.nodes[1].folder, "/nvme");
}

TEST_F(Config, AFileSavedOnWindowsIsTheSame) {
  const std::string plain = to_toml(load_cluster_config(file_with(cluster_text)));
  const std::string windows = "\xef\xbb\xbf" + boost::replace_all_copy(cluster_text, "\n", "\r\n");
  EXPECT_EQ(to_toml(load_cluster_config(file_with(windows))), plain);
}

TEST_F(Config, MistakesNameTheFileAndLine) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"lease", "leese", "line 2: leese: unknown key"},
      {"\"2s\"", "\"soon\"", "line 2: lease: 'soon' is not a duration"},
      {"\"2s\"", "0", "line 2: lease: must be at least 1s"},
      {"\"2s\"", "2s", "line 2: not valid TOML"},
      {"lease = \"2s\"", "format = 2\nnovelty = 1", "line 2: format: written for a newer Cairn"},
      {"lease = \"2s\"", "dscp_express = 64", "line 2: dscp_express: must be from 1 to 63"},
      {"lease = \"2s\"", "dscp_control = 0", "line 2: dscp_control: must be from 1 to 63"},
      {"lease = \"2s\"", "dscp_express = 5",
       "line 2: dscp_express: dscp_express and dscp_control must differ"},
      {"\"slow\"", "\"ftp://x\"", "line 5: url: must be s3://"},
      {"\"slow\"", "\"s3://b\"\naccess_key = \"k\"", "line 6: access_key: give both"},
      {"b0:7420", "b0", "line 7: address: 'b0' is not an address"},
      {"\"b0:7420\"", "[]", "line 7: address: must be text"},
      {"folder = \"disk\"\n", "", "line 6: folder: missing"},
      {"\"disk\"", "\"~/disk\"", "line 8: folder: ~ is not expanded"},
      {"\"disk\"", "\"$SCRATCH/disk\"", "line 8: folder: $ is not expanded"},
      {"\"slow\"", "\"/scratch/${USER}\"", "line 5: url: $ is not expanded"},
      {"\"slow\"", "\"s3://b/$USER\"", "line 5: url: $ is not expanded"},
      {"1048576", "1048575", "line 13: capacity: must be at least 1 MiB"},
      {"1048576", "-1", "line 13: capacity: '-1' is not a size"},
      {"b1:7420", "b0:7420", "line 11: address: b0:7420 is used twice"},
      {"9000", "7420", "line 20: http_port: b3:7420 is used twice"},
      {"b3:7420", "b1:8000", "line 21: folder: another node"},
      {"\"disk\"", "\"disk\"\ndisks = [\"/a\", \"/a/\"]", "line 9: disks: /a/ is used twice"},
      {"\"disk\"", "\"disk\"\ndisks = \"/a\"", "line 9: disks: must be a list"},
      {"\"disk\"", "\"disk\"\nretired = 1", "line 9: retired: must be true or false"},
      {"\"disk\"", "\"disk\"\nretired = true", "line 6: node: a cluster has 4 to 1024 nodes, not 3"},
      {"9000", "70000", "line 20: http_port: a port is from 1 to 65535"},
      {cluster_text.substr(cluster_text.rfind("[[node]]")), "",
       "line 6: node: a cluster has 4 to 1024 nodes"},
      {"secret = \"0123456789abcdef\"", "", "secret is missing"},
  };
  for (const auto& [from, to, expected] : cases) {
    EXPECT_THAT(complaint_after(from, to), HasSubstr("c.toml: " + expected));
  }
}

TEST_F(Config, MessagesNeverQuoteASecret) {
  for (const char* secret : {"\"31415926\"", "31415926", "31415926535897932384626433", "\"31415926"}) {
    EXPECT_THAT(complaint_after("\"0123456789abcdef\"", secret),
                testing::AllOf(HasSubstr("line 1"), Not(HasSubstr("31415926"))));
  }
}

TEST_F(Config, UnreadableFilesAreBadInput) {
  EXPECT_THAT(complaint(load_client_config, folder_ / "absent"), HasSubstr("absent: No such file"));
  EXPECT_THAT(complaint(load_client_config, folder_), HasSubstr("Is a directory"));
  EXPECT_THAT(complaint(load_client_config, "/dev/zero"), HasSubstr("too large"));
}

TEST_F(Config, WhatIsWrittenLoadsAgain) {
  ClusterConfig config = load_cluster_config(file_with(cluster_text));
  config.secret = "with \"quotes\", a \\ and\na é in it";
  config.archive = {"s3://bucket/prefix", "https://s3.example", "eu-1", "id", "key", "/etc/ca.pem"};
  config.scrub_bytes_per_s = 12345;
  config.dscp = {46, 48};
  const ClusterConfig loaded = load_cluster_config(file_with(to_toml(config)));
  EXPECT_EQ(loaded.secret, config.secret);
  EXPECT_EQ(loaded.scrub_bytes_per_s, 12345U);
  EXPECT_EQ(loaded.archive.secret_key, "key");
  EXPECT_EQ(loaded.nodes[0].capacity_bytes, 2'000'000'000U);
  EXPECT_EQ(to_toml(loaded), to_toml(config));

  const ClientConfig client = load_client_config(file_with(to_toml(config.for_clients())));
  EXPECT_EQ(client.secret, issue_credential(config.secret, CredentialId::owner));
  EXPECT_EQ(client.nodes, config.for_clients().nodes);
  EXPECT_EQ(client.dscp, config.dscp);
  EXPECT_EQ(loaded.for_nodes().dscp, config.dscp);
}

TEST_F(Config, AClustersFileServesAClientButNotTheReverse) {
  const ClientConfig client = load_client_config(file_with(cluster_text));
  EXPECT_EQ(client.nodes.at(3), (Address{"b3", 7420}));
  EXPECT_THAT(complaint(load_cluster_config, file_with(to_toml(client))), HasSubstr("a client's file"));
}

TEST_F(Config, AFileThatNamesNoClusterGetsTheUpgradeStep) {
  EXPECT_THAT(complaint_after("cluster = \"lab\"", ""), HasSubstr("cluster = \"NAME\""));
  for (const std::string line : {"", "cluster = ''\n"}) {
    const fs::path file = file_with(line + "secret = 's'\nnodes = ['a:1', 'b:1', 'c:1', 'd:1']");
    EXPECT_THAT(complaint(load_client_config, file), HasSubstr("each client's file"));
  }
}

TEST_F(Config, ASpoolThatIsOffIsNoFolder) {
  const std::string text = to_toml(load_client_config(file_with(cluster_text)));
  EXPECT_EQ(load_client_config(file_with("spool = 'off'\n" + text)).spool.folder, "");
}

TEST_F(Config, AClientsBadNodeNamesItsLine) {
  const fs::path file = file_with("secret = 's'\nnodes = [\n'a:1',\n'b:1',\n'a:1',\n'd:1']");
  EXPECT_THAT(complaint(load_client_config, file), HasSubstr("line 5: nodes: a:1 is listed twice"));
}

TEST(Addresses, ParseAndPrint) {
  EXPECT_EQ(to_string(parse_address("[::1]:9")), "[::1]:9");
  EXPECT_EQ(to_string(parse_address("host", 7420)), "host:7420");
  for (const char* text : {"", ":1", "h:", "h:0", "h:65536", "h:1x", "::1", "[::1", "[::1]x1", "a b:1"}) {
    EXPECT_THROW(parse_address(text, 7420), Invalid) << text;
  }
}

}  // namespace
}  // namespace cairn
