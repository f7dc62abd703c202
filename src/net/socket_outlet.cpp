#include "net/socket_outlet.h"

#include "net/splicer.h"

namespace ff::net {
namespace {

class SocketOutlet final : public Outlet {
 public:
  void aim(Connection& connection, Wire& wire) {
    if (&connection != connection_) flush_all();
    connection_ = &connection;
    wire_ = &wire;
  }
  void flush_all() {
    flush();
    used_bytes_ = 0;
  }

  std::span<std::byte> room(std::size_t bytes) override {
    if (used_bytes_ + bytes > buffer_.size()) flush_all();
    return std::span(buffer_).subspan(std::exchange(used_bytes_, used_bytes_ + bytes), bytes);
  }
  void send(const Message& message) override {
    const Bytes payload = encode(message, head_);
    add_frame({&payload, 1}, payload.size());
    has_copies_ |= !payload.empty();
    const auto* gap = std::get_if<Gap>(&message);
    if (gap != nullptr && gap->reason != Reason::kRetry) refusals.push_back(gap->reason);
  }
  void send_frozen(Fragment fragment, std::span<const Bytes> pages) override {
    encode(fragment, head_);
    stamp_payload(head_, fragment.range.bytes);
    add_frame(pages, fragment.range.bytes);
    frozen_pages_ += pages.size();
  }

  std::vector<Reason> refusals;

 private:
  void add_frame(std::span<const Bytes> payload, std::size_t payload_bytes) {
    if (heads_bytes_ + head_.size() > heads_.size() ||
        count_ + 1 + payload.size() > parts_.size()) {
      flush();
    }
    wire_->send(head_, payload_bytes, clock_now());
    char* head = &heads_[std::exchange(heads_bytes_, heads_bytes_ + head_.size())];
    parts_[count_++] = {head, head_.copy(head, head_.size())};
    for (const Bytes bytes : payload) {
      if (!bytes.empty()) parts_[count_++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
    }
  }

  void flush() {
    if (count_ == 0) return;
    const std::span<iovec> parts = std::span(parts_).first(count_);
    const bool splices = frozen_pages_ >= Splicer::kLeastBlocks && !has_copies_;
    Splicer* splicer = splices ? Splicer::of_this_thread() : nullptr;
    if (splicer != nullptr) {
      const char* kept = splicer->keep({heads_.data(), heads_bytes_});
      for (iovec& part : parts) {
        if (part.iov_len == kBlockBytes) continue;
        part.iov_base = const_cast<char*>(std::exchange(kept, kept + part.iov_len));
      }
    }
    connection_->outbox.write_through(parts, splicer);
    count_ = heads_bytes_ = frozen_pages_ = 0;
    has_copies_ = false;
  }

  alignas(64) std::array<std::byte, 2 * kMostFragmentBytes> buffer_;  // The longest turn.
  std::array<char, Splicer::kMaxKeptBytes> heads_;
  std::array<iovec, Splicer::kMaxPieces> parts_;
  std::string head_;
  Connection* connection_ = nullptr;
  Wire* wire_ = nullptr;
  std::size_t used_bytes_ = 0;
  std::size_t heads_bytes_ = 0;
  std::size_t count_ = 0;
  std::size_t frozen_pages_ = 0;
  bool has_copies_ = false;
};

}  // namespace

void offer_core();
void do_chores(std::span<const AssignedChore> chores, Wire& wire, std::vector<Reason>& refusals) {
  thread_local const auto outlet = std::make_unique_for_overwrite<SocketOutlet>();
  for (const auto& [connection, chore] : chores) {
    outlet->aim(*connection, wire);
    if (&chore != &chores.front().chore) offer_core();
    chore->run(*outlet);
  }
  outlet->flush_all();
  std::ranges::copy(std::exchange(outlet->refusals, {}), std::back_inserter(refusals));
}

}  // namespace ff::net
