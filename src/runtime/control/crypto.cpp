#include "runtime/control/crypto.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <array>
#include <cstring>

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
  Digest digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), bytes(message),
           message.size(), digest.data(), nullptr) == nullptr) {
    fail(FF_INTERNAL, "OpenSSL could not compute an HMAC");
  }
  return hex(digest);
}

bool is_signed(std::string_view secret, std::string_view message, std::string_view signature) {
  const std::string expected = sign(secret, message);
  return signature.size() == expected.size() &&
         CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0;
}

}  // namespace ff
