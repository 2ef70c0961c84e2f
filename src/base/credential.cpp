#include "base/credential.hpp"

#include <boost/algorithm/hex.hpp>

#include "base/result.hpp"

namespace cairn {
namespace {

// The prefix, then in hexadecimal the ID, the nodes' public key and the credential's own key.
constexpr std::string_view prefix = "cairn1-";
constexpr std::size_t id_digits = 16;
constexpr std::size_t key_bytes = 32;
constexpr std::size_t digits = id_digits + 2 * (SigningKey::public_bytes + key_bytes);

std::string digits_of(CredentialId id) { return fmt::format("{:016x}", static_cast<std::uint64_t>(id)); }

Credential parse_issued(const std::string& text) {
  const std::string keys = boost::algorithm::unhex(text.substr(id_digits));
  return {CredentialId{std::stoull(text.substr(0, id_digits), nullptr, 16)},
          keys.substr(SigningKey::public_bytes),
          SigningKey::from_public_half(keys.substr(0, SigningKey::public_bytes))};
}

}  // namespace

std::string credential_key(std::string_view cluster_secret, CredentialId id) {
  return hmac_sha256(cluster_secret, "cairn credential " + digits_of(id));
}

SigningKey node_key(std::string_view cluster_secret) {
  return SigningKey::derive(cluster_secret, "cairn node");
}

std::string issue_credential(std::string_view cluster_secret, CredentialId id) {
  require(id != CredentialId::node, "a node's credential is never issued");
  return std::string(prefix) + digits_of(id) +
         hex_of(node_key(cluster_secret).public_half() + credential_key(cluster_secret, id));
}

std::string empty_credential(std::string_view node_key) {
  return std::string(prefix) + digits_of(CredentialId::owner) + hex_of(node_key) +
         std::string(2 * key_bytes, '0');
}

Credential Credential::parse(std::string_view secret) {
  if (secret.starts_with(prefix) && secret.size() == prefix.size() + digits &&
      secret.find_first_not_of("0123456789abcdef", prefix.size()) == std::string_view::npos) {
    auto issued = attempt([&] { return parse_issued(std::string(secret.substr(prefix.size()))); });
    if (issued.ok()) return issued.value();
  }
  return {CredentialId::node, credential_key(secret, CredentialId::node), node_key(secret)};
}

}  // namespace cairn
