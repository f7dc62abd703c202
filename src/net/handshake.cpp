#include "net/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstring>

#include "base/error.h"
#include "protocol/codec.h"

namespace ff::net {
namespace {

constexpr std::array<char, 6> kMagic{'f', 'f', 'l', 'i', 'n', 'k'};

enum class Signer : std::uint64_t { kDialler, kAcceptor };

Proof sign(std::string_view secret, Signer signer, const Greeting& greeting, Hello hello) {
  hello.proof = {};
  const struct {
    Greeting greeting;
    Hello hello;
    Signer signer;
  } text{greeting, hello, signer};
  static_assert(std::has_unique_object_representations_v<decltype(text)>);
  Proof proof{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(&text), sizeof text, proof.data(),
           nullptr) == nullptr) {
    fail(FF_INTERNAL, "HMAC-SHA256 is unavailable");
  }
  return proof;
}

void require_same(const Proof& given, const Proof& expected) {
  if (CRYPTO_memcmp(given.data(), expected.data(), given.size()) != 0) {
    fail(FF_DENIED, "the peer does not know this cluster's secret");
  }
}

void fill_randomly(std::span<std::uint8_t> bytes) {
  if (RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) != 1) {
    fail(FF_INTERNAL, "no source of randomness");
  }
}

Proof hash_of(std::string_view address) {
  Proof hash{};
  SHA256(reinterpret_cast<const unsigned char*>(address.data()), address.size(), hash.data());
  return hash;
}

std::uint64_t short_hash_of(std::string_view address) {
  std::uint64_t hash = 0;
  std::memcpy(&hash, hash_of(address).data(), sizeof hash);
  return hash;
}

// A successor's knock names none.
bool has_other_controllers(const Hello& hello, std::span<const std::string> controllers) {
  return hello.controllers.front() != 0 && !controllers.empty() &&
         std::ranges::none_of(controllers, [&](const std::string& address) {
           return std::ranges::count(hello.controllers, short_hash_of(address)) != 0;
         });
}

}  // namespace

Nonce random_nonce() {
  Nonce nonce{};
  fill_randomly(nonce);
  return nonce;
}

Greeting make_greeting(Nanos listened_ns) {
  const Nanos listened_us = std::min<Nanos>(listened_ns / kMicrosecond, UINT32_MAX);
  Greeting greeting{kMagic, kWireVersion, static_cast<std::uint32_t>(listened_us)};
  fill_randomly(greeting.nonce);
  return greeting;
}

Hello make_hello(const Nonce& link, Lane lane, std::string_view caller, std::string_view address,
                 std::uint64_t incarnation, std::span<const std::string> controllers) {
  Hello hello{.link = link, .lane = lane, .callee = hash_of(address), .incarnation = incarnation};
  caller.copy(hello.caller.data(), hello.caller.size());
  const std::size_t named = std::min(controllers.size(), hello.controllers.size());
  std::ranges::transform(controllers.first(named), hello.controllers.begin(), short_hash_of);
  return hello;
}

std::string caller_of(const Hello& hello) {
  return {hello.caller.data(), strnlen(hello.caller.data(), hello.caller.size())};
}

std::optional<Hello> answer_greeting(std::string_view secret, const Greeting& greeting, Hello hello,
                                     Nanos since_dial_ns) {
  if (greeting.magic != kMagic) fail(FF_DENIED, "the peer is not a fairfetch daemon");
  if (greeting.version != kWireVersion) {
    fail(FF_DENIED, "the peer speaks protocol version {}, not {}", greeting.version, kWireVersion);
  }
  if (since_dial_ns > Nanos{greeting.listened_us} * kMicrosecond) return std::nullopt;
  hello.proof = sign(secret, Signer::kDialler, greeting, hello);
  return hello;
}

Proof answer_hello(std::string_view secret, std::string_view address, const Greeting& greeting,
                   const Hello& hello, std::uint64_t incarnation,
                   std::span<const std::string> controllers) {
  require_same(hello.proof, sign(secret, Signer::kDialler, greeting, hello));
  if (hello.callee != hash_of(address)) {
    fail(FF_DENIED,
         "{} dialled another address than {}: its cluster file differs, or its call was passed on",
         caller_of(hello), address);
  }
  if (hello.incarnation != 0 && hello.incarnation != incarnation) {
    fail(FF_UNAVAILABLE, "{} dialled another process that had this address", caller_of(hello));
  }
  if (has_other_controllers(hello, controllers)) {
    fail(FF_DENIED, "{} has none of this cluster's controllers: it may belong to a copy of it",
         caller_of(hello));
  }
  if (hello.lane > Lane::kBulk || hello.urgency() > Urgency::kPrefetch) {
    fail(FF_DENIED, "the peer asked for an unknown lane");
  }
  return sign(secret, Signer::kAcceptor, greeting, hello);
}

void check_proof(std::string_view secret, const Greeting& greeting, const Hello& hello,
                 const Proof& proof) {
  require_same(proof, sign(secret, Signer::kAcceptor, greeting, hello));
}

}  // namespace ff::net
