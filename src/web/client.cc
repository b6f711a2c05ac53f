#include "web/client.h"

#include <absl/cleanup/cleanup.h>
#include <curl/curl.h>

#include <boost/asio/ip/address.hpp>
#include <boost/url/parse.hpp>

#include "base/error.h"
#include "env/os/credentials.h"

namespace tidecp::web {
namespace {

constexpr long kTimeoutsOfWholeCall = 4;  // So that a trickle cannot last for ever.

size_t keep(const char* data, size_t /*one*/, size_t size, void* into) {
  Bytes& body = *static_cast<Bytes*>(into);
  if (body.size() + size > Answer::kMostBytes) return 0;
  body.append(data, size);
  return size;
}

int ask_to_give_up(void* is_abandoned, curl_off_t /*to_get*/, curl_off_t /*got*/,
                   curl_off_t /*to_send*/, curl_off_t /*sent*/) {
  return (*static_cast<const std::function<bool()>*>(is_abandoned))() ? 1 : 0;
}

// A proxy would take such a host for itself.
bool is_loopback(const std::string& host) {
  boost::system::error_code ignored;
  return host == "localhost" || boost::asio::ip::make_address(host, ignored).is_loopback();
}

}  // namespace

Client::Client(const std::string& ca_file, Duration timeout)
    : curl_(curl_easy_init(), curl_easy_cleanup) {
  CURL* const curl = curl_.get();
  if (curl == nullptr) throw Error(Code::kIo, "cannot start libcurl");
  const long seconds = timeout / 1s;
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(curl, CURLOPT_USERAGENT, "tidecp");
  curl_easy_setopt(curl, CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, seconds);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, seconds);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT, kTimeoutsOfWholeCall * seconds);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, keep);
  if (ca_file.empty()) {
    // OpenSSL obeys these, but libcurl gives it the paths that it was built with.
    if (const char* file = std::getenv("SSL_CERT_FILE"))
      curl_easy_setopt(curl, CURLOPT_CAINFO, file);
    if (const char* folder = std::getenv("SSL_CERT_DIR"))
      curl_easy_setopt(curl, CURLOPT_CAPATH, folder);
    return;
  }
  os::insist_on_authorities(ca_file);
  curl_easy_setopt(curl, CURLOPT_CAINFO, ca_file.c_str());
  curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(curl, CURLOPT_CA_CACHE_TIMEOUT, 0L);
}

void Client::give_up_when(const std::function<bool()>& is_abandoned) {
  curl_easy_setopt(curl_.get(), CURLOPT_XFERINFOFUNCTION, ask_to_give_up);
  curl_easy_setopt(curl_.get(), CURLOPT_XFERINFODATA, &is_abandoned);
  curl_easy_setopt(curl_.get(), CURLOPT_NOPROGRESS, 0L);
}

Answer Client::get(const std::string& url, const Headers& headers) {
  curl_easy_setopt(curl_.get(), CURLOPT_HTTPGET, 1L);
  return call(url, headers);
}

Answer Client::post(const std::string& url, const Headers& headers, BytesView body) {
  curl_easy_setopt(curl_.get(), CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  curl_easy_setopt(curl_.get(), CURLOPT_COPYPOSTFIELDS, Bytes(body).c_str());
  return call(url, headers);
}

Answer Client::call(const std::string& url, const Headers& headers) {
  CURL* const curl = curl_.get();
  const auto parts = boost::urls::parse_uri(url);
  if (!parts) throw Error(Code::kInvalid, "a server's URL is malformed");
  curl_slist* lines = curl_slist_append(nullptr, "Expect:");  // Not all servers answer it.
  const absl::Cleanup forget = [&] {
    curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, nullptr);
    curl_slist_free_all(lines);
  };
  for (const auto& [name, value] : headers) {
    const std::string line = value.empty() ? name + ";" : fmt::format("{}: {}", name, value);
    lines = curl_slist_append(lines, line.c_str());
  }
  Answer answer;
  std::array<char, CURL_ERROR_SIZE> cause{};
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, is_loopback(parts->host_address()) ? "" : nullptr);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, lines);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &answer.body);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, cause.data());
  const CURLcode outcome = curl_easy_perform(curl);
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  if (status < 200) {
    throw Error(Code::kUnavailable, "{}: {}", std::string_view(parts->encoded_origin()),
                cause[0] != 0 ? cause.data() : curl_easy_strerror(outcome));
  }
  curl_off_t seconds = 0;
  curl_easy_getinfo(curl, CURLINFO_RETRY_AFTER, &seconds);
  answer.status = static_cast<int>(status);
  answer.retry_after = std::chrono::seconds(std::clamp<curl_off_t>(seconds, 0, INT32_MAX));
  return answer;
}

}  // namespace tidecp::web
