// Lets a machine have long answers made and sent without its lock.
#pragma once

#include <functional>

#include "protocol/messages.h"

namespace ff {

// One lane of a link, for one thread.
class Outlet {
 public:
  virtual ~Outlet() = default;

  // A place for up to kMostFragmentBytes, from which fragments are sent without a further copy. It
  // lasts until the next call.
  virtual std::span<std::byte> room(std::size_t bytes) = 0;
  // Its payload lies in that place.
  virtual void send(const Message& message) = 0;
  // The fragment's data is these pages, which the kernel may keep for ever. They can be unmapped
  // once the chore has been destroyed, and never overwritten.
  virtual void send_frozen(Fragment fragment, std::span<const Bytes> pages) = 0;
};

class Chore {
 public:
  virtual ~Chore() = default;
  virtual void run(Outlet& outlet) = 0;
};

// For a thread that has the lock after all.
class CopyingOutlet final : public Outlet {
 public:
  // `deliver` copies the message.
  explicit CopyingOutlet(std::function<void(const Message&)> deliver)
      : deliver_(std::move(deliver)) {}

  std::span<std::byte> room(std::size_t bytes) override {
    buffer_.resize(bytes);
    return buffer_;
  }
  void send(const Message& message) override { deliver_(message); }
  void send_frozen(Fragment fragment, std::span<const Bytes> pages) override {
    buffer_.clear();
    for (const Bytes page : pages) buffer_.insert(buffer_.end(), page.begin(), page.end());
    fragment.data = {buffer_};
    deliver_(fragment);
  }

 private:
  std::function<void(const Message&)> deliver_;
  std::vector<std::byte> buffer_;
};

}  // namespace ff
