// A job's request buffers, and the steps by which a program uses them. See protocol/requests.h.
#pragma once

#include <functional>

#include "base/stepped_array.h"
#include "protocol/requests.h"

namespace ff {

struct JobCounters;

// Thread-safe. The requests of one request buffer are posted by one thread at a time.
class RequestBuffers {
 public:
  // Wakes an I/O worker that is not polling the job.
  using Ring = std::function<void(std::uint32_t io_worker)>;

  using Array = SteppedArray<RequestBuffer, kMaxRequestBuffers>;

  static FileDescriptor make_file();

  // The descriptor must stay open until `forget_file`. It may be kNoFile.
  RequestBuffers(int file, WorkerCounts worker_counts, Ring ring, Array::Allow allow = {});
  void forget_file() { request_buffers_.forget_file(); }

  RequestBuffer& operator[](std::uint32_t request_buffer) const {
    return request_buffers_[request_buffer];
  }
  [[nodiscard]] RequestBufferIndex& index() const {
    return *reinterpret_cast<RequestBufferIndex*>(index_.data());
  }
  [[nodiscard]] JobCounters& counters() const;
  [[nodiscard]] ReadCounts& counts() const { return index().counts; }
  [[nodiscard]] const WorkerCounts& worker_counts() const { return worker_counts_; }
  // How many have ever been taken, as far as they are allowed and can be mapped.
  std::uint32_t used() {
    return request_buffers_.try_to_cover(
        index().request_buffers_used.load(std::memory_order_acquire));
  }

  // A free request buffer, all of whose requests have ended: `usual` if it can be had, since its
  // memory is then in the caller's core already, and else the lowest. `around_mapping` is handed
  // the step that maps more of the file, if that is needed. Throws FF_LIMIT if all are taken.
  using Around = void (*)(const std::function<void()>&);
  std::uint32_t take(MemberId member, std::uint32_t usual = 0, Around around_mapping = nullptr);
  // All its requests have ended.
  void give_back(std::uint32_t request_buffer, MemberId member) const {
    index().owners[request_buffer].compare_exchange_strong(member, 0, std::memory_order_release);
  }
  // Some may not have. They are cancelled, and nobody gets the request buffer until they have
  // ended.
  void abandon(std::uint32_t request_buffer, MemberId member) const;

  // Its head, parts and pieces have been written.
  void post(std::uint32_t request_buffer, std::uint32_t request) const {
    announce(lay(request_buffer, request), request_buffer);
  }
  // Its two halves. The first returns the request's I/O worker, which need not see it before the
  // second.
  [[nodiscard]] std::uint32_t lay(std::uint32_t request_buffer, std::uint32_t request) const;
  void announce(std::uint32_t io_worker, std::uint32_t request_buffer) const;
  // The same for an I/O worker that passes on a request which it has taken.
  void hand_to(std::uint32_t io_worker, std::uint32_t request_buffer, std::uint32_t request) const;
  // Somebody now waits for this prefetch. Harmless for any other request, and when repeated. True
  // if it had not been sent, and goes as a batch instead, which its head then says.
  bool promote(std::uint32_t request_buffer, std::uint32_t request) const;
  // It ends at once, with FF_UNAVAILABLE, unless it was sent. Then its I/O worker soon ends it.
  void cancel(std::uint32_t request_buffer, std::uint32_t request) const;

 private:
  bool try_take(std::uint32_t request_buffer, MemberId member) const;
  // False if it has been sent, and now has the flag, or if it has ended.
  bool take_back_or_flag(std::uint32_t request_buffer, std::uint32_t request,
                         std::uint32_t flag) const;
  void submit(std::uint32_t io_worker, std::uint32_t request_buffer, std::uint32_t request) const;

  Array request_buffers_;
  MemoryMap index_;
  WorkerCounts worker_counts_;
  Ring ring_;
};

}  // namespace ff
