// Randomness, hashes and signatures, as hexadecimal text, and encryption.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ff {

// Not 0.
std::uint64_t random_id();
// 256 random bits: a cluster secret or a tenant's credential.
std::string random_token();
// Tokens are too long to guess, so a plain SHA-256 hides them.
std::string hash_token(std::string_view token);
// The first 64 bits of the SHA-256.
std::uint64_t hash_number(std::string_view text);

// HMAC-SHA256.
std::string sign(std::string_view secret, std::string_view message);

// AES-256-GCM, under a key made from the secret and the context, which says what the text is for.
std::string encrypt(std::string_view secret, std::string_view context, std::string_view text);
// Empty unless `box` came whole from `encrypt` with the same secret and context.
std::optional<std::string> decrypt(std::string_view secret, std::string_view context,
                                   std::string_view box);

}  // namespace ff
