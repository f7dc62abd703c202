// Passes values between threads that must never wait for each other.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

namespace ff {

// Any thread may post, and one at a time may take.
template <typename Letter>
class Mailbox {
 public:
  Mailbox() = default;
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  ~Mailbox() { take_all(); }

  // Before any thread posts. `ring` wakes the taker.
  void set_bell(std::function<void()> ring) { ring_ = std::move(ring); }

  void post(Letter letter) {
    Node* node = std::make_unique<Node>(Node{std::move(letter), newest_}).release();
    while (!newest_.compare_exchange_weak(node->earlier, node)) {
    }
    if (ring_) ring_();
  }
  [[nodiscard]] bool empty() const { return newest_ == nullptr; }
  // Oldest first.
  std::vector<Letter> take_all() {
    std::vector<Letter> letters;
    for (Node* next = empty() ? nullptr : newest_.exchange(nullptr); next != nullptr;) {
      const std::unique_ptr<Node> node(std::exchange(next, next->earlier));
      letters.push_back(std::move(node->letter));
    }
    std::ranges::reverse(letters);
    return letters;
  }

 private:
  struct Node {
    Letter letter;
    Node* earlier;
  };

  alignas(64) std::atomic<Node*> newest_ = nullptr;
  std::function<void()> ring_;
};

}  // namespace ff
