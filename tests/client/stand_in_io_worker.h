// Answers a job's reads in place of its agent, which must be paused.
#pragma once

#include "client/request_waits.h"

namespace ff {

// Says that the oldest blocks on the first request buffer, up to so many bytes, were never written.
inline void answer_requests(const Attachment& agent, std::size_t most_bytes) {
  if (agent.request_buffers().index().request_buffers_used == 0) return;
  RequestBuffer& request_buffer = agent.request_buffers()[0];
  std::vector<Request*> posted;
  for (Request& request : request_buffer.requests) {
    if (!request.has_ended()) posted.push_back(&request);
  }
  std::ranges::sort(posted, {}, [](const Request* request) { return request->order.load(); });
  for (Request* request : posted) {
    if (request->head.answer_bytes > most_bytes) break;
    most_bytes -= request->head.answer_bytes;
    std::fill_n(&request_buffer.room[request->head.gaps_at], request->head.pieces,
                gap_code(Reason::kUnwritten));
    request->end = {.has_gaps = true};
    request->state = kRequestEnded;
  }
  interrupt_waits(request_buffer);
}

}  // namespace ff
