// Makes a job's request buffers and its I/O workers' doorbells, and keeps the request buffers'
// memory within bounds.
//
// The request buffers could grow to 20 GiB, at a pace that the program sets. Its tenant is charged
// for what their file really holds, and request buffers that are no longer used are emptied.
#pragma once

#include "agent/io_workers.h"
#include "agent_daemon/charge.h"
#include "agent_daemon/tenant_meter.h"

namespace ff {

// Thread-safe.
class RequestBufferPool {
 public:
  // The charge must outlive this. `ring` is for an I/O worker that passes a request to another.
  RequestBufferPool(WorkerCounts worker_counts, Charge& charge, RequestBuffers::Ring ring,
                    RequestBuffers::Array::Allow allow = {});

  [[nodiscard]] JobRequestBuffers& request_buffers() { return request_buffers_; }
  [[nodiscard]] int file() const { return file_.get(); }
  // By I/O worker. The agent never reads or writes them, so nothing that the program does can block
  // it.
  [[nodiscard]] const std::vector<FileDescriptor>& bells() const { return bells_; }

  // Empties the request buffers that nobody has used since the last call, which was on the same
  // thread.
  void sweep();
  // What only the program can count.
  void add_counts(TenantMeter& meter) const;

 private:
  bool audit();

  const FileDescriptor file_ = RequestBuffers::make_file();
  std::vector<FileDescriptor> bells_;
  JobRequestBuffers request_buffers_;
  Charge& charge_;
  std::mutex charge_mutex_;  // Nobody waits for it.
  std::atomic<bool> is_paid_ = true;
  std::vector<std::uint32_t> swept_posts_;  // By request buffer.
};

}  // namespace ff
