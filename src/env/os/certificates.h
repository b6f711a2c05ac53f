#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tidecp::os {

struct CertificatePolicy {
  // Apple's clients refuse a server's certificate that spans more than 825 days. One of those days
  // lies before its making, for machines whose clocks are behind.
  static constexpr int kEarlyDays = 1;
  static constexpr int kNodeDays = 820;
  static constexpr int kAuthorityDays = 3650;
  static constexpr int kWarningDays = 90;         // Before a node's certificate ends.
  static constexpr int kBrowserWarningDays = 14;  // A company's may last only weeks.

  static_assert(kEarlyDays + kNodeDays < 825);
};

// In PEM. All keys use P-256.
struct Certificates {
  std::string authorities;    // Every authority that is trusted, oldest first.
  std::string authority_key;  // The newest one's. It is empty if it was not kept.
  std::string node;
  std::string node_key;
};

// A new authority, and one certificate from it that serves as client and as server for `hosts` and
// loopback. The authority can sign for no other host, so its key is of little use to a thief.
// Throws kInvalid on a host that is not a name or an address.
Certificates make_certificates(const std::vector<std::string>& hosts);

// A new certificate for the same node key, the same hosts, and `more_hosts`. It comes from the same
// authority if that can still sign it. Otherwise a new authority is added to those trusted.
Certificates renew_certificates(const Certificates& old,
                                const std::vector<std::string>& more_hosts);

// Whether a party that trusts `authorities` accepts `certificate`, whatever the date.
bool is_trusted(const std::string& certificate, const std::string& authorities);

// The end of a certificate, in epoch seconds.
int64_t expiry_of(const std::string& certificate);

// The cause of this thread's last OpenSSL failure. Clears it.
std::string openssl_error();

}  // namespace tidecp::os
