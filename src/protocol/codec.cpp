#include "protocol/codec.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/members.h"
#include "base/pack.h"

namespace ff {
namespace {

static_assert(std::endian::native == std::endian::little, "the wire format is little-endian");

constexpr int kTypeShift = 24;
constexpr std::uint32_t kJoinedBit = 0x80;  // Of the type's byte.
constexpr Nanos kWaitTickNs = 16;

// A message that lists its fields varies in length, and travels as MessagePack. Any other is its
// members back to back, and then its block.
template <typename T>
concept Packed = HasFields<T> || std::same_as<T, MapUpdate>;

template <typename T, typename Visitor>
void visit_leaves(T& value, const Visitor& visitor) {
  if constexpr (std::is_aggregate_v<T>) {
    std::apply([&](auto&... member) { (visit_leaves(member, visitor), ...); }, members_of(value));
  } else {
    static_assert(std::is_integral_v<T> || std::is_enum_v<T> || std::same_as<const T, const Bytes>,
                  "a message with such a member needs FF_FIELDS");
    visitor(value);
  }
}

template <typename T>
std::size_t fixed_body_bytes(const T& message) {
  std::size_t bytes = 0;
  visit_leaves(message, [&]<typename Leaf>(const Leaf&) {
    bytes += std::same_as<Leaf, Bytes> ? kBlockBytes : sizeof(Leaf);
  });
  return bytes;
}

constexpr bool last_value(bool /*unused*/) { return true; }
constexpr ReadKind last_value(ReadKind /*unused*/) { return ReadKind::kShortcut; }
constexpr Reason last_value(Reason /*unused*/) { return Reason::kCrowded; }
constexpr PullOutcome last_value(PullOutcome /*unused*/) { return PullOutcome::kRetry; }

template <typename T>
T checked_choice(std::uint8_t raw) {
  if (raw > static_cast<std::uint8_t>(last_value(T{}))) {
    fail(FF_INVALID, "malformed message: unknown choice {}", raw);
  }
  return static_cast<T>(raw);
}

template <Packed T>
std::string packed_body(const T& message) {
  if constexpr (std::same_as<T, MapUpdate>) {
    // A controller sends each map to hundreds of peers in a row.
    thread_local std::pair<MapPtr, std::string> last;
    if (last.first != message.map) last = {message.map, pack(*message.map)};
    return last.second;
  } else {
    return pack(message);
  }
}

template <typename T>
Bytes encode_body(const T& message, std::string& head) {
  Bytes block;
  if constexpr (Packed<T>) {
    head += packed_body(message);
  } else {
    std::array<char, sizeof(T) + 1> body;  // With one byte, g++ 12 warns falsely under ASan.
    std::size_t used = 0;
    visit_leaves(message, [&]<typename Leaf>(const Leaf& leaf) {
      if constexpr (std::same_as<Leaf, Bytes>) {
        block = leaf;
      } else {
        std::memcpy(body.data() + used, &leaf, sizeof leaf);
        used += sizeof leaf;
      }
    });
    head.append(body.data(), used);
  }
  return block;
}

template <typename T>
T decode_fixed(Bytes body, Bytes detached_block) {
  T message;
  const std::size_t bytes = body.size() + detached_block.size();
  if (bytes != fixed_body_bytes(message)) {
    fail(FF_INVALID, "malformed message: {} bytes, not {}", bytes, fixed_body_bytes(message));
  }
  const std::byte* next = body.data();
  visit_leaves(message, [&]<typename Leaf>(Leaf& leaf) {
    if constexpr (std::same_as<Leaf, Bytes>) {
      leaf = (detached_block.empty() ? body : detached_block).last(kBlockBytes);
    } else if constexpr (std::is_enum_v<Leaf> || std::same_as<Leaf, bool>) {
      static_assert(sizeof leaf == 1);
      leaf = checked_choice<Leaf>(std::to_integer<std::uint8_t>(*next++));
    } else {
      std::memcpy(&leaf, next, sizeof leaf);
      next += sizeof leaf;
    }
  });
  return message;
}

template <typename T>
Message decode_body(Bytes body, Bytes detached_block) {
  const std::string_view text(reinterpret_cast<const char*>(body.data()), body.size());
  if constexpr (std::same_as<T, MapUpdate>) {
    auto map = std::make_shared<ClusterMap>(unpack<ClusterMap>(text));
    if (!map->is_well_formed()) fail(FF_INVALID, "malformed message: an unsound map");
    return MapUpdate{std::move(map)};
  } else if constexpr (Packed<T>) {
    T message = unpack<T>(text);
    if constexpr (std::same_as<T, Pulled>) {
      checked_choice<PullOutcome>(static_cast<std::uint8_t>(message.outcome));
    }
    return message;
  } else {
    return decode_fixed<T>(body, detached_block);
  }
}

template <typename... Types>
constexpr auto make_decoders(std::type_identity<std::variant<Types...>> /*unused*/) {
  return std::array{&decode_body<Types>...};
}

}  // namespace

Bytes encode(const Message& message, std::string& head) {
  head.assign(kFrameHeaderBytes, '\0');
  const Bytes block =
      std::visit([&](const auto& typed) { return encode_body(typed, head); }, message);
  const std::size_t bytes = head.size() + block.size();
  if (bytes > kMaxFrameBytes) fail(FF_LIMIT, "a message of {} bytes is too long to send", bytes);
  const auto word = static_cast<std::uint32_t>(bytes | message.index() << kTypeShift);
  std::memcpy(head.data(), &word, sizeof word);
  return block;
}

void stamp_times(std::string& head, Nanos sent_at, Nanos wait_ns) {
  const auto ticks = static_cast<std::uint32_t>(
      std::clamp<Nanos>(wait_ns / kWaitTickNs, 0, std::numeric_limits<std::uint32_t>::max()));
  const std::array words{ticks, static_cast<std::uint32_t>(sent_at / kMicrosecond)};
  std::memcpy(head.data() + sizeof(std::uint32_t), words.data(), sizeof words);
}

void stamp_joined(char* head) { head[kTypeShift / 8] |= static_cast<char>(kJoinedBit); }

FrameHeader read_header(Bytes bytes) {
  std::array<std::uint32_t, 3> words{};
  std::memcpy(words.data(), bytes.data(), kFrameHeaderBytes);
  const std::uint32_t type = words[0] >> kTypeShift;
  return {words[0] & kMaxFrameBytes, type & ~kJoinedBit, words[1] * kWaitTickNs,
          (type & kJoinedBit) != 0, words[2]};
}

Message decode(Bytes frame, Bytes detached_block) {
  static constexpr auto kDecoders = make_decoders(std::type_identity<Message>{});
  if (frame.size() < kFrameHeaderBytes) fail(FF_INVALID, "malformed message: no header");
  const FrameHeader header = read_header(frame);
  if (header.frame_bytes != frame.size() + detached_block.size())
    fail(FF_INVALID, "malformed message: a wrong length");
  if (header.type >= kDecoders.size()) {
    fail(FF_INVALID, "malformed message: unknown type {}", header.type);
  }
  return kDecoders[header.type](frame.subspan(kFrameHeaderBytes), detached_block);
}

std::size_t wire_bytes(const Message& message) {
  const auto body_bytes = []<typename T>(const T& typed) {
    if constexpr (Packed<T>) {
      return packed_body(typed).size();
    } else {
      return fixed_body_bytes(typed);
    }
  };
  return kFrameHeaderBytes + std::visit(body_bytes, message);
}

}  // namespace ff
