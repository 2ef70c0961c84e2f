// How settings are found and URLs are made. Nothing here sends a request.
#include <gmock/gmock.h>

#include "archive/authorities.hpp"
#include "archive/s3_settings.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Settings : public testing::Test {
 protected:
  S3Settings resolve() {
    return resolve_settings(config, [&](const char* name) { return variables[name]; });
  }
  void expect_invalid(const std::string& cause) {
    EXPECT_THAT([&] { resolve(); }, ThrowsMessage<Invalid>(HasSubstr(cause)));
  }
  void write_aws_files() {
    fs::create_directory(home.path / ".aws");
    write_file_durably(home.path / ".aws/credentials",
                       "[default]\r\naws_access_key_id = file-id\r\naws_secret_access_key=file=secret\r\n"
                       "# A comment\n[lab]\naws_access_key_id = lab-id\naws_secret_access_key = lab-secret\n"
                       "aws_session_token = lab-token\n");
    write_file_durably(
        home.path / ".aws/config",
        "[default]\ns3 =\n  region = nested\nregion = eu-west-1\n"
        "[profile lab]\nca_bundle = /lab.pem\nservices = own\nendpoint_url = https://any.test\n"
        "[services own]\ns3 =\n  endpoint_url = https://s3.test\n");
  }

  Scratch home;
  std::map<std::string, std::string> variables = {{"HOME", home.path}};
  ArchiveConfig config{.url = "s3://bucket/a/b/", .access_key = "id", .secret_key = "secret"};
};

TEST(Authorities, AreSoughtInOtherSystemsPlacesOnlyWithoutDebians) {
  const Scratch root;
  const auto add = [&](const char* name) {
    const fs::path file = root.path / name;
    fs::create_directories(file.parent_path());
    write_file_durably(file, "");
    return file.string();
  };
  EXPECT_EQ(system_authorities(root.path), "");
  for (const char* name : {"etc/ssl/ca-bundle.pem", "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
                           "etc/ssl/certs/ca-certificates.crt"}) {
    const std::string file = add(name);
    EXPECT_EQ(system_authorities(root.path), file);
  }
}

TEST_F(Settings, AwsBucketsAreVirtualHostsUnlessTheyHaveDots) {
  EXPECT_EQ(resolve().url(), "https://bucket.s3.us-east-1.amazonaws.com");
  EXPECT_EQ(resolve().prefix, "a/b/");
  config.url = "s3://with.dots";
  config.region = "cn-north-1";
  EXPECT_EQ(resolve().url(), "https://s3.cn-north-1.amazonaws.com.cn/with.dots");
  EXPECT_EQ(resolve().prefix, "");
}

TEST_F(Settings, OtherEndpointsHaveTheBucketInThePath) {
  config.endpoint = "https://store.test:443/gateway/";
  EXPECT_EQ(resolve().url(), "https://store.test/gateway/bucket");
  EXPECT_FALSE(resolve().loopback);
  config.endpoint = "http://[::1]:9000";
  EXPECT_EQ(resolve().url(), "http://[::1]:9000/bucket");
  EXPECT_TRUE(resolve().loopback);
}

TEST_F(Settings, PlainHttpToAnotherHostNeedsTlsOff) {
  variables["AWS_ENDPOINT_URL"] = "http://store.test";
  expect_invalid("not encrypted");
  config.tls = Tls::off;
  EXPECT_EQ(resolve().url(), "http://store.test/bucket");
}

TEST_F(Settings, TheConfigurationBeatsVariablesWhichBeatFiles) {
  write_aws_files();
  EXPECT_EQ(resolve().region, "eu-west-1");
  variables["AWS_DEFAULT_REGION"] = "third";
  EXPECT_EQ(resolve().region, "third");
  variables["AWS_REGION"] = "second";
  EXPECT_EQ(resolve().region, "second");
  config.region = "first";
  EXPECT_EQ(resolve().region, "first");

  variables["AWS_ENDPOINT_URL"] = "https://any.test";
  EXPECT_EQ(resolve().host, "any.test");
  variables["AWS_ENDPOINT_URL_S3"] = "https://s3.test";
  variables["AWS_CA_BUNDLE"] = "/site.pem";
  EXPECT_EQ(resolve().host, "s3.test");
  EXPECT_EQ(resolve().ca_file, "/site.pem");
}

TEST_F(Settings, CredentialsComeFromOnePlace) {
  write_aws_files();
  variables["AWS_SESSION_TOKEN"] = "token";
  EXPECT_EQ(resolve().credentials, (Credentials{"id", "secret", ""}));
  config.access_key = config.secret_key = "";
  EXPECT_EQ(resolve().credentials, (Credentials{"file-id", "file=secret", ""}));
  variables["AWS_ACCESS_KEY_ID"] = "variable-id";
  expect_invalid("the environment has only one");
  variables["AWS_SECRET_ACCESS_KEY"] = "variable-secret";
  EXPECT_EQ(resolve().credentials, (Credentials{"variable-id", "variable-secret", "token"}));
}

TEST_F(Settings, ANamedProfileIsReadFromNamedFiles) {
  write_aws_files();
  config.access_key = config.secret_key = "";
  variables = {{"HOME", home.path / "elsewhere"},
               {"AWS_PROFILE", "lab"},
               {"AWS_CONFIG_FILE", home.path / ".aws/config"},
               {"AWS_SHARED_CREDENTIALS_FILE", home.path / ".aws/credentials"}};
  EXPECT_EQ(resolve().credentials, (Credentials{"lab-id", "lab-secret", "lab-token"}));
  EXPECT_EQ(resolve().url(), "https://s3.test/bucket");
  EXPECT_EQ(resolve().ca_file, "/lab.pem");
  variables["AWS_PROFILE"] = "lba";
  expect_invalid("\"lba\"");
}

TEST_F(Settings, TheFilesAreReadAsAwsToolsReadThem) {
  write_aws_files();
  write_file_durably(home.path / ".aws/config",
                     "[profile  \"my lab\"]\nAWS_ACCESS_KEY_ID=upper\n"
                     "aws_secret_access_key: a=b\nendpoint_url: https://lab.test:9000\n");
  config.access_key = config.secret_key = "";
  variables["AWS_DEFAULT_PROFILE"] = "my lab";
  EXPECT_EQ(resolve().credentials, (Credentials{"upper", "a=b", ""}));
  EXPECT_EQ(resolve().host, "lab.test:9000");
}

TEST_F(Settings, AServerCanChangeTheRegionButNotNameAHost) {
  EXPECT_EQ(in_region(resolve(), "eu-north-1").url(), "https://bucket.s3.eu-north-1.amazonaws.com");
  EXPECT_EQ(in_region(resolve(), "eusc-de-east-1").url(), "https://bucket.s3.eusc-de-east-1.amazonaws.eu");
  EXPECT_THROW(in_region(resolve(), "other.test/"), Invalid);
  config.endpoint = "https://store.test";
  EXPECT_EQ(in_region(resolve(), "eu-north-1").url(), "https://store.test/bucket");
  EXPECT_THROW(in_region(resolve(), "two words"), Invalid);
}

TEST_F(Settings, BadInputNamesItsCause) {
  for (const char* endpoint : {"store.test:9000", "ftp://store.test", "http://", "https://store.test/?a"}) {
    config.endpoint = endpoint;
    expect_invalid("endpoint must look like");
  }
  config.endpoint = "https://me:password@store.test";
  expect_invalid("user name or password");
  config.endpoint = "";
  config.region = "eu/west";
  expect_invalid("region");
  config.access_key = "id\n";
  expect_invalid("stray character");
  config.access_key = config.secret_key = "";
  expect_invalid("no S3 credentials");
  for (const char* url : {"s3://", "s3:///a", "s3://a b", "s3://bucket/../a", "s3://bucket//a"}) {
    config.url = url;
    expect_invalid("s3://BUCKET/PREFIX");
  }
  EXPECT_THROW(open({.url = "relative/folder"}), Invalid);
}

}  // namespace
}  // namespace cairn::archive::test
