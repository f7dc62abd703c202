// A job's desks, and the steps by which a program uses them. See protocol/parcels.h.
#pragma once

#include <functional>

#include "base/stepped_array.h"
#include "protocol/parcels.h"

namespace ff {

struct JobCounters;

// Thread-safe. The parcels of one desk are posted by one thread at a time.
class Desks {
 public:
  // Wakes a courier that is not polling the job.
  using Ring = std::function<void(std::uint32_t courier)>;

  static FileDescriptor make_file();

  // The descriptor must stay open until `forget_file`. It may be kNoFile.
  Desks(int file, Staff staff, Ring ring);
  void forget_file() { desks_.forget_file(); }

  Desk& operator[](std::uint32_t desk) const { return desks_[desk]; }
  [[nodiscard]] DeskIndex& index() const { return *reinterpret_cast<DeskIndex*>(index_.data()); }
  [[nodiscard]] JobCounters& counters() const;
  [[nodiscard]] ReadCounts& counts() const { return index().counts; }
  [[nodiscard]] const Staff& staff() const { return staff_; }
  // How many have ever been taken, as far as they can be mapped.
  std::uint32_t used() {
    return desks_.try_to_cover(index().desks_used.load(std::memory_order_acquire));
  }

  // A free desk, all of whose parcels have ended: `usual` if it can be had, since its memory is
  // then in the caller's core already, and else the lowest. `around_mapping` is handed the step
  // that maps more of the file, if that is needed. Throws FF_LIMIT if all are taken.
  using Around = void (*)(const std::function<void()>&);
  std::uint32_t take(MemberId member, std::uint32_t usual = 0, Around around_mapping = nullptr);
  // All its parcels have ended.
  void give_back(std::uint32_t desk, MemberId member) const {
    index().owners[desk].compare_exchange_strong(member, 0, std::memory_order_release);
  }
  // Some may not have. They are cancelled, and nobody gets the desk until they have ended.
  void desert(std::uint32_t desk, MemberId member) const;

  // Its head, parts and pieces have been written.
  void post(std::uint32_t desk, std::uint32_t parcel) const { announce(lay(desk, parcel), desk); }
  // Its two halves. The first returns the parcel's courier, which need not see it before the
  // second.
  [[nodiscard]] std::uint32_t lay(std::uint32_t desk, std::uint32_t parcel) const;
  void announce(std::uint32_t courier, std::uint32_t desk) const;
  // The same for a courier that passes on a parcel which it has taken.
  void hand_to(std::uint32_t courier, std::uint32_t desk, std::uint32_t parcel) const;
  // Somebody now waits for this prefetch. Harmless for any other parcel, and when repeated. True if
  // it had not been sent, and goes as a batch instead, which its head then says.
  bool promote(std::uint32_t desk, std::uint32_t parcel) const;
  // It ends at once, with FF_UNAVAILABLE, unless it was sent. Then its courier soon ends it.
  void cancel(std::uint32_t desk, std::uint32_t parcel) const;

 private:
  using Array = SteppedArray<Desk, kMaxDesks>;

  bool try_take(std::uint32_t desk, MemberId member) const;
  // False if it has been sent, and now has the flag, or if it has ended.
  bool take_back_or_flag(std::uint32_t desk, std::uint32_t parcel, std::uint32_t flag) const;
  void put_in_tray(std::uint32_t courier, std::uint32_t desk, std::uint32_t parcel) const;

  Array desks_;
  MemoryMap index_;
  Staff staff_;
  Ring ring_;
};

}  // namespace ff
