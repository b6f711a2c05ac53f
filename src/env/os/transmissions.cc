// Apart from the other socket code, since the kernel's header clashes with the C library's.

#include "env/os/transmissions.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <utility>

namespace tidecp::os {

PacketCounts packet_counts_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans, info.tcpi_dsack_dups,
          info.tcpi_retransmits, info.tcpi_last_ack_recv * 1ms};
}

// A busy machine answers late, and is then sent again what it already has. That is no loss, though
// it may prove needless only later. Duplicates beyond the resent packets are the network's own.
Transmissions TransmissionMeter::take(const PacketCounts& now) {
  const PacketCounts before = std::exchange(before_, now);
  needless_ = std::min(needless_ + (now.duplicates - before.duplicates), now.resent);
  const uint32_t lost_before = std::exchange(lost_, std::max(lost_, now.resent - needless_));
  return {
      .sent = now.sent - before.sent, .resent = lost_ - lost_before, .jammed = now.timeouts >= 2};
}

}  // namespace tidecp::os
