// Moves room from the job's cache to the kernel's, and back, so that both together stay within the
// local bytes. Each gets about its part of the bytes that have lately been read, if it can use
// that.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

namespace ff::mount {

// Thread-safe. The agent may be slow to answer, so a thread of its own asks.
class CacheLoan {
 public:
  // Sets how much the job's cache lends, and returns how much it does. Empty in an outage.
  using Lender = std::function<std::optional<std::uint64_t>(std::uint64_t bytes)>;
  struct Borrower {
    std::function<std::uint64_t()> held_bytes;
    std::function<void(std::uint64_t lent_bytes)> shrink;
  };

  CacheLoan(std::uint64_t local_bytes, Lender lender, Borrower borrower);

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  void note_borrowers_use(std::size_t bytes);
  void note_lenders_use(std::size_t bytes);

 private:
  // These two need the mutex.
  void note_use(double& use, std::size_t bytes);
  [[nodiscard]] std::uint64_t wanted_bytes() const;
  void run(const std::stop_token& stop);

  const std::uint64_t local_bytes_;
  const Lender lender_;
  const Borrower borrower_;
  std::atomic<std::uint64_t> bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable_any has_changed_;
  double borrowers_use_ = 0;
  double lenders_use_ = 0;
  std::uint64_t asked_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace ff::mount
