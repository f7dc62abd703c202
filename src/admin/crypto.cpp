#include "admin/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/error.h"

namespace ff {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

std::string hex(const Digest& digest) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

const unsigned char* bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

Digest sha256(std::string_view text) {
  Digest digest{};
  SHA256(bytes(text), text.size(), digest.data());
  return digest;
}

template <typename T>
T random_value() {
  T value{};
  check_system(getentropy(&value, sizeof value), "getentropy");
  return value;
}

Digest hmac(std::string_view secret, std::string_view message) {
  Digest digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), bytes(message),
           message.size(), digest.data(), nullptr) == nullptr) {
    fail(FF_INTERNAL, "OpenSSL could not compute an HMAC");
  }
  return digest;
}

// A box is an initialisation vector, a tag, and the encrypted text.
using Iv = std::array<char, 12>;
using Tag = std::array<char, 16>;

// Encrypts and sets the tag, or decrypts and checks it. Empty if it does not match.
std::optional<std::string> run_gcm(bool encrypts, const Digest& key, std::string_view iv, Tag& tag,
                                   std::string_view in) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* cipher = owner.get();
  const auto require = [](int result) {
    if (result != 1) fail(FF_INTERNAL, "OpenSSL could not run AES-256-GCM");
  };
  std::string out(in.size(), '\0');
  auto* to = reinterpret_cast<unsigned char*>(out.data());
  int length = 0;
  require(cipher != nullptr ? 1 : 0);
  require(EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), nullptr, key.data(), bytes(iv),
                            encrypts ? 1 : 0));
  require(EVP_CipherUpdate(cipher, to, &length, bytes(in), static_cast<int>(in.size())));
  if (!encrypts) require(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, sizeof tag, tag.data()));
  if (EVP_CipherFinal_ex(cipher, to + length, &length) != 1) return std::nullopt;
  if (encrypts) require(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, sizeof tag, tag.data()));
  return out;
}

}  // namespace

std::uint64_t random_id() { return random_value<std::uint64_t>() | 1; }

std::string random_token() { return hex(random_value<Digest>()); }

std::string hash_token(std::string_view token) { return hex(sha256(token)); }

std::uint64_t hash_number(std::string_view text) {
  std::uint64_t number = 0;
  std::memcpy(&number, sha256(text).data(), sizeof number);
  return number;
}

std::string sign(std::string_view secret, std::string_view message) {
  return hex(hmac(secret, message));
}

std::string encrypt(std::string_view secret, std::string_view context, std::string_view text) {
  const auto random = random_value<Iv>();
  const std::string iv(random.data(), random.size());
  Tag tag{};
  const std::optional<std::string> hidden = run_gcm(true, hmac(secret, context), iv, tag, text);
  if (!hidden) fail(FF_INTERNAL, "OpenSSL could not encrypt");
  return iv + std::string(tag.data(), tag.size()) + *hidden;
}

std::optional<std::string> decrypt(std::string_view secret, std::string_view context,
                                   std::string_view box) {
  if (box.size() < sizeof(Iv) + sizeof(Tag)) return std::nullopt;
  Tag tag{};
  box.copy(tag.data(), tag.size(), sizeof(Iv));
  return run_gcm(false, hmac(secret, context), box.substr(0, sizeof(Iv)), tag,
                 box.substr(sizeof(Iv) + sizeof(Tag)));
}

}  // namespace ff
