// MessagePack for structs that list their members with FF_FIELDS. Slow to compile: include it only
// from source files.
#pragma once

#include <msgpack.hpp>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/error.h"
#include "base/fields.h"

namespace ff {
template <typename T>
concept HasFields = requires(T value) {
  value.fields();
};
}  // namespace ff

namespace msgpack {  // NOLINT(modernize-concat-nested-namespaces): a macro opens the next.
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <typename T>
  struct pack<T, std::enable_if_t<ff::HasFields<T> || std::is_enum_v<T>>> {
    template <typename Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      if constexpr (std::is_enum_v<T>) {
        return out.pack(static_cast<std::underlying_type_t<T>>(value));
      } else {
        return out.pack(value.fields());
      }
    }
  };

  template <typename T>
  struct convert<T, std::enable_if_t<ff::HasFields<T> || std::is_enum_v<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      if constexpr (std::is_enum_v<T>) {
        value = static_cast<T>(in.as<std::underlying_type_t<T>>());
      } else {
        auto members = value.fields();
        in.convert(members);
      }
      return in;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack

namespace ff {

template <typename T>
std::string pack(const T& value) {
  msgpack::sbuffer buffer;
  msgpack::pack(buffer, value);
  return {buffer.data(), buffer.size()};
}

// Throws FF_INVALID on malformed input. No length in it can claim more than the input's size.
template <typename T>
T unpack(std::string_view bytes) {
  constexpr std::size_t kMaxDepth = 10;
  const std::size_t n = bytes.size();
  try {
    T value{};
    msgpack::unpack(bytes.data(), n, nullptr, nullptr, {n, 0, n, n, 0, kMaxDepth})->convert(value);
    return value;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    fail(FF_INVALID, "malformed message: {}", error.what());
  }
}

}  // namespace ff
