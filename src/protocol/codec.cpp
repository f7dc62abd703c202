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
constexpr Nanos kWaitTickNs = 16;

// A message that lists its fields travels as MessagePack. Any other is its members back to back,
// a vector as a count and its elements, and then its block or its payload.
template <typename T>
concept Packed = HasFields<T> || std::same_as<T, MapUpdate>;

template <typename T>
concept Vector = std::same_as<T, std::vector<typename T::value_type>>;
template <typename T>
concept Tail = std::derived_from<T, Bytes>;

using ListSize = std::uint32_t;

template <typename T, typename Visitor>
void visit_leaves(T& value, const Visitor& visitor) {
  using Plain = std::remove_const_t<T>;
  if constexpr (std::is_aggregate_v<T> && !Tail<Plain>) {
    std::apply([&](auto&... member) { (visit_leaves(member, visitor), ...); }, members_of(value));
  } else {
    static_assert(std::is_arithmetic_v<T> || std::is_enum_v<T> || Tail<Plain> || Vector<Plain>,
                  "a message with such a member needs FF_FIELDS");
    visitor(value);
  }
}

// Without the block or the payload.
template <typename T>
std::size_t head_bytes(const T& value) {
  std::size_t bytes = 0;
  visit_leaves(value, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Vector<Leaf>) {
      bytes += sizeof(ListSize) + leaf.size() * head_bytes(typename Leaf::value_type{});
    } else if constexpr (!Tail<Leaf>) {
      bytes += sizeof leaf;
    }
  });
  return bytes;
}

template <typename T>
std::size_t fixed_body_bytes(const T& message) {
  std::size_t bytes = head_bytes(message);
  visit_leaves(message, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Tail<Leaf>) bytes += std::same_as<Leaf, Payload> ? leaf.size() : kBlockBytes;
  });
  return bytes;
}

constexpr bool last_value(bool /*unused*/) { return true; }
constexpr Reason last_value(Reason /*unused*/) { return Reason::kInvalid; }
constexpr Urgency last_value(Urgency /*unused*/) { return Urgency::kPrefetch; }
constexpr PatchOp last_value(PatchOp /*unused*/) { return PatchOp::kStep; }
constexpr StepRule last_value(StepRule /*unused*/) { return StepRule::kAdam; }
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
void write_leaves(const T& value, char*& next, Bytes& tail) {
  visit_leaves(value, [&]<typename Leaf>(const Leaf& leaf) {
    if constexpr (Tail<Leaf>) {
      tail = leaf;
    } else if constexpr (Vector<Leaf>) {
      write_leaves(static_cast<ListSize>(leaf.size()), next, tail);
      for (const auto& element : leaf) write_leaves(element, next, tail);
    } else {
      std::memcpy(std::exchange(next, next + sizeof leaf), &leaf, sizeof leaf);
    }
  });
}

template <typename T>
Bytes encode_body(const T& message, std::string& head) {
  Bytes tail;
  if constexpr (Packed<T>) {
    head += packed_body(message);
  } else {
    head.resize(kFrameHeaderBytes + head_bytes(message));
    char* next = &head[kFrameHeaderBytes];
    write_leaves(message, next, tail);
  }
  return tail;
}

void require_bytes(Bytes rest, std::size_t bytes) {
  if (rest.size() < bytes) fail(FF_INVALID, "malformed message: it is cut short");
}

// Takes the leaves from `rest`, and a block from its end.
template <typename T>
void read_leaves(T& value, Bytes& rest) {
  visit_leaves(value, [&]<typename Leaf>(Leaf& leaf) {
    if constexpr (std::same_as<Leaf, Payload>) {
      leaf = {std::exchange(rest, {})};
    } else if constexpr (std::same_as<Leaf, Bytes>) {
      require_bytes(rest, kBlockBytes);
      leaf = rest.last(kBlockBytes);
      rest = rest.first(rest.size() - kBlockBytes);
    } else if constexpr (Vector<Leaf>) {
      ListSize count = 0;
      read_leaves(count, rest);
      require_bytes(rest, count * head_bytes(typename Leaf::value_type{}));
      leaf.resize(count);
      for (auto& element : leaf) read_leaves(element, rest);
    } else {
      require_bytes(rest, sizeof leaf);
      if constexpr (std::is_enum_v<Leaf> || std::same_as<Leaf, bool>) {
        static_assert(sizeof leaf == 1);
        leaf = checked_choice<Leaf>(std::to_integer<std::uint8_t>(rest.front()));
      } else {
        std::memcpy(&leaf, rest.data(), sizeof leaf);
      }
      rest = rest.subspan(sizeof leaf);
    }
  });
}

template <typename T>
T decode_fixed(Bytes body) {
  T message;
  read_leaves(message, body);
  if (!body.empty()) fail(FF_INVALID, "malformed message: it runs on");
  return message;
}

template <typename T>
Message decode_body(Bytes body) {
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
    return decode_fixed<T>(body);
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

void stamp_payload(std::string& head, std::size_t bytes) {
  std::uint32_t word = 0;
  std::memcpy(&word, head.data(), sizeof word);
  word += bytes;
  std::memcpy(head.data(), &word, sizeof word);
}

void stamp_times(std::string& head, Nanos sent_at, Nanos wait_ns) {
  const auto ticks = static_cast<std::uint32_t>(
      std::clamp<Nanos>(wait_ns / kWaitTickNs, 0, std::numeric_limits<std::uint32_t>::max()));
  const std::array words{ticks, static_cast<std::uint32_t>(sent_at / kMicrosecond)};
  std::memcpy(head.data() + sizeof(std::uint32_t), words.data(), sizeof words);
}

FrameHeader read_header(Bytes bytes) {
  std::array<std::uint32_t, 3> words{};
  std::memcpy(words.data(), bytes.data(), kFrameHeaderBytes);
  const std::uint32_t type = words[0] >> kTypeShift;
  return {words[0] & kMaxFrameBytes, type, words[1] * kWaitTickNs, words[2]};
}

Message decode(Bytes frame) {
  static constexpr auto kDecoders = make_decoders(std::type_identity<Message>{});
  if (frame.size() < kFrameHeaderBytes) fail(FF_INVALID, "malformed message: no header");
  const FrameHeader header = read_header(frame);
  if (header.frame_bytes != frame.size()) fail(FF_INVALID, "malformed message: a wrong length");
  if (header.type >= kDecoders.size()) {
    fail(FF_INVALID, "malformed message: unknown type {}", header.type);
  }
  return kDecoders[header.type](frame.subspan(kFrameHeaderBytes));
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

Payload* payload_of(Message& message) {
  Payload* payload = nullptr;
  std::visit(
      [&]<typename T>(T& typed) {
        if constexpr (!Packed<T>) {
          visit_leaves(typed, [&]<typename Leaf>(Leaf& leaf) {
            if constexpr (std::same_as<Leaf, Payload>) payload = &leaf;
          });
        }
      },
      message);
  return payload;
}

}  // namespace ff
