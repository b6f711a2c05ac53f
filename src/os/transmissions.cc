// Apart from the other socket code, since the kernel's header clashes with the C library's.

#include "os/transmissions.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

namespace tidecp::os {

Transmissions transmissions_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  // A busy machine answers late, and is then sent again what it already has. That is no loss.
  const uint32_t needless = std::min(info.tcpi_dsack_dups, info.tcpi_total_retrans);
  return {.sent = info.tcpi_data_segs_out, .resent = info.tcpi_total_retrans - needless};
}

}  // namespace tidecp::os
