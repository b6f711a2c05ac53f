#include "tools/client/connection.h"

#include <absl/strings/ascii.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/json/parse.hpp>
#include <boost/url.hpp>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>

#include "base/causes.h"
#include "base/error.h"

namespace tidecp::client {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Clock = std::chrono::steady_clock;
using Request = http::request<http::span_body<const char>>;
using Sink = absl::FunctionRef<void(BytesView)>;

constexpr size_t kPieceBytes = 64 << 10;
constexpr uint32_t kMostHeaderBytes = 60 << 10;  // Beast cannot hold a field of 64 KiB.
constexpr size_t kMaxKeptBodyBytes = size_t{1} << 30;
constexpr Duration kMaxConnectTime = 3s;

// The kernel would take megabytes, and sending those over a slow link would look like silence.
constexpr int kUnsentBytes = 128 << 10;

// During a long wait, a node is asked this often whether it still runs, and has this long to say
// so.
constexpr Duration kSignOfLife = 10s;

// Shared, since loading authorities takes far longer than a handshake. A file that has changed is
// loaded again. While it is missing or unreadable, what it last held stays in force.
std::shared_ptr<asio::ssl::context> tls_context(const std::string& ca_file) {
  struct Loaded {
    std::shared_ptr<asio::ssl::context> context;
    std::tuple<ino_t, off_t, time_t, int64_t> stamp;
  };
  static std::mutex mutex;
  static std::map<std::string, Loaded> contexts;
  const std::lock_guard lock(mutex);
  Loaded& loaded = contexts[ca_file];
  struct stat status{};
  const bool is_regular = stat(ca_file.c_str(), &status) == 0 && S_ISREG(status.st_mode);
  const std::tuple stamp(status.st_ino, status.st_size, status.st_ctim.tv_sec,
                         status.st_ctim.tv_nsec);
  if (loaded.context && (!is_regular || stamp == loaded.stamp)) return loaded.context;
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  beast::error_code error;
  // NOLINTNEXTLINE(bugprone-unused-return-value): it returns `error`.
  ca_file.empty() ? context.set_default_verify_paths(error)
                  : context.load_verify_file(ca_file, error);
  if (!error) loaded = {std::make_shared<asio::ssl::context>(std::move(context)), stamp};
  if (!loaded.context)
    throw Error(Code::kInvalid, "cannot read a certificate from {}: {}", ca_file, error.message());
  return loaded.context;
}

Code code_of(int status) {
  if (status == 404) return Code::kNotFound;
  if (status == 409) return Code::kConflict;
  if (status == 410) return Code::kGone;
  if (status == 413) return Code::kTooLarge;
  if (status == 429) return Code::kBusy;
  return status >= 500 || status == 408 || status == 421 ? Code::kUnavailable : Code::kInvalid;
}

}  // namespace

class Connection::Impl {
 public:
  Impl(std::string text, const Credentials& credentials, Duration timeout)
      : url(std::move(text)), credentials_(credentials), timeout_(timeout) {
    const boost::urls::url_view parsed(url);
    host_ = parsed.host_address();
    authority_ = parsed.encoded_host_and_port();
    if (parsed.scheme() == "https") tls_context_ = tls_context(credentials.ca_file);
    // A number, since a minimal system has no /etc/services to look a name up in.
    port_ = parsed.port();
    if (port_.empty()) port_ = tls_context_ != nullptr ? "443" : "80";
    host_is_name_ = parsed.host_type() == boost::urls::host_type::name;
  }

  Response call(std::string_view method, std::string_view target, std::string_view content_type,
                BytesView body, const Sink* sink) {
    Request request(http::string_to_verb(method), target, 11);
    request.set(http::field::host, authority_);
    if (!credentials_.token.empty() && tls_context_ != nullptr) {
      request.set(http::field::authorization, "Bearer " + credentials_.token);
    }
    if (!credentials_.cluster.empty()) {
      request.set(kLineageHeader, lineage_text(credentials_.cluster));
      request.set(kMachinesHeader, machines_text(credentials_.machines));
      request.set(kGenerationHeader, credentials_.generation);
    } else if (credentials_.wants_lineage) {
      request.set(kWantLineageHeader, "1");
    }
    if (!content_type.empty()) request.set(http::field::content_type, content_type);
    request.body() = {body.data(), body.size()};
    request.prepare_payload();
    called_at_ = Clock::now();

    // A node may have closed a connection that lay idle, which is no fault of the node.
    for (bool reused = reusable_;; reused = false) {
      Response response;
      try {
        if (!std::exchange(reusable_, false)) connect();
        tls_ ? exchange(*tls_, request, response, sink) : exchange(*tcp_, request, response, sink);
        return response;
      } catch (const beast::system_error& error) {
        timed_out_ = error.code() == beast::error::timeout;
        if (reused && response.status == 0 && !timed_out_) continue;
        throw Error(Code::kUnavailable, "{}: {}", url, error.code().message());
      }
    }
  }

  bool has_hung(Duration limit, Duration connect_limit = kMaxConnectTime) const {
    Impl probe(url, {.ca_file = credentials_.ca_file}, limit);
    probe.connect_limit_ = connect_limit;
    try {
      probe.call("GET", "/healthz", {}, {}, nullptr);
    } catch (const Error&) {
      return probe.timed_out_;
    }
    return false;
  }

  const std::string url;
  std::function<bool(Duration)> is_hopeless;
  bool was_accepted = false;

 private:
  // Runs one asynchronous operation to its end, since only those can time out.
  template <class Start>
  beast::error_code await(Duration timeout, Start start) {
    beast::error_code result;
    tcp_->expires_after(timeout);
    start([&result](beast::error_code error, const auto&...) { result = error; });
    io_.restart();
    const auto gives_up = [&] {
      return is_hopeless ? is_hopeless(Clock::now() - called_at_)
                         : timeout > 2 * kSignOfLife && has_hung(kSignOfLife);
    };
    do {
      io_.run_for(is_hopeless ? 100ms : kSignOfLife);
    } while (!io_.stopped() && !gives_up());
    io_.poll();  // The answer may have come meanwhile.
    if (io_.stopped()) return result;
    tcp_->close();
    io_.run();
    return beast::error::timeout;
  }

  static void require(beast::error_code error) {
    if (error) throw beast::system_error(error);
  }

  void connect() {
    tls_.reset();
    tcp_.emplace(io_);
    buffer_.clear();
    buffer_.reserve(kPieceBytes);
    const auto endpoints = asio::ip::tcp::resolver(io_).resolve(host_, port_);
    require(await(std::min(timeout_, connect_limit_),
                  [&](auto done) { tcp_->async_connect(endpoints, done); }));
    was_accepted = true;
    tcp_->socket().set_option(asio::ip::tcp::no_delay(true));
    setsockopt(tcp_->socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentBytes,
               sizeof kUnsentBytes);
    if (tls_context_ == nullptr) return;

    tls_context_ = tls_context(credentials_.ca_file);
    tls_.emplace(*tcp_, *tls_context_);
    // A proxy picks its certificate by this name. An address is not allowed there.
    if (host_is_name_) SSL_set_tlsext_host_name(tls_->native_handle(), host_.c_str());
    tls_->set_verify_callback(asio::ssl::host_name_verification(host_));
    const auto error = await(
        timeout_, [&](auto done) { tls_->async_handshake(asio::ssl::stream_base::client, done); });
    if (error.category() == asio::error::get_ssl_category()) {
      throw Error(Code::kUnavailable, "{}: TLS failed ({}); check the URL and --ca-file", url,
                  error.message());
    }
    require(error);
  }

  template <class Stream>
  void exchange(Stream& stream, const Request& request, Response& response, const Sink* sink) {
    // A node may answer and hang up before it has read the whole body, so read in any case.
    beast::error_code unsent;
    for (http::request_serializer<Request::body_type> rest(request); !unsent && !rest.is_done();) {
      unsent = await(timeout_, [&](auto done) { http::async_write_some(stream, rest, done); });
    }
    if (unsent == beast::error::timeout) require(unsent);

    // Any number of interim answers may come before the final one (RFC 9110, 15.2).
    std::optional<http::response_parser<http::buffer_body>> answer;
    do {
      answer.emplace().body_limit(std::numeric_limits<uint64_t>::max());
      answer->header_limit(kMostHeaderBytes);
      require(await(timeout_,
                    [&](auto done) { http::async_read_header(stream, buffer_, *answer, done); }));
    } while (answer->get().result_int() / 100 == 1);
    auto& parser = *answer;
    response.status = parser.get().result_int();
    for (const auto& field : parser.get()) {
      response.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
    }

    for (std::array<char, kPieceBytes> piece; !parser.is_done();) {
      parser.get().body() = {piece.data(), piece.size()};
      const auto error =
          await(timeout_, [&](auto done) { http::async_read_some(stream, buffer_, parser, done); });
      if (error != http::error::need_buffer) require(error);
      const BytesView bytes(piece.data(), piece.size() - parser.get().body().size);
      if (sink != nullptr && response.status / 100 == 2) {
        (*sink)(bytes);
      } else {
        if (response.body.size() > kMaxKeptBodyBytes) require(http::error::body_limit);
        response.body += bytes;
      }
    }
    reusable_ = !unsent && parser.keep_alive();
  }

  const Credentials credentials_;
  const Duration timeout_;
  Duration connect_limit_ = kMaxConnectTime;
  std::string host_;
  bool host_is_name_ = false;
  std::string port_;
  std::string authority_;
  std::shared_ptr<asio::ssl::context> tls_context_;

  asio::io_context io_{1};
  std::optional<beast::tcp_stream> tcp_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
  Time called_at_;
  bool reusable_ = false;
  bool timed_out_ = false;  // Of the last failure.
};

Connection::Connection(std::string url, const Credentials& credentials, Duration timeout)
    : impl_(std::make_unique<Impl>(normal_url(url), credentials, timeout)) {}
Connection::Connection(Connection&&) noexcept = default;
Connection& Connection::operator=(Connection&&) noexcept = default;
Connection::~Connection() = default;

const std::string& Connection::url() const { return impl_->url; }

void Connection::give_up_if(std::function<bool(Duration)> is_hopeless) {
  impl_->is_hopeless = std::move(is_hopeless);
}

bool Connection::has_hung(Duration limit, Duration connect_limit) const {
  return impl_->has_hung(limit, connect_limit);
}

bool Connection::was_accepted() const { return impl_->was_accepted; }

Response Connection::get(std::string_view target) { return request("GET", target); }

Response Connection::post(std::string_view target, std::string_view content_type, BytesView body) {
  return request("POST", target, content_type, body);
}

Response Connection::put(std::string_view target, std::string_view content_type, BytesView body) {
  return request("PUT", target, content_type, body);
}

Response Connection::request(std::string_view method, std::string_view target,
                             std::string_view content_type, BytesView body) {
  return impl_->call(method, target, content_type, body, nullptr);
}

Response Connection::download(std::string_view target, Sink sink) {
  return impl_->call("GET", target, {}, {}, &sink);
}

boost::json::value Response::json() const {
  beast::error_code error;
  boost::json::value value = boost::json::parse(body, error);
  if (error) throw Error(Code::kCorrupt, "the answer is not JSON: {}", error.message());
  return value;
}

Lineage Response::lineage() const { return parse_lineage(header(kLineageHeader)); }

std::string Response::header(const char* name) const {
  const auto found = headers.find(absl::AsciiStrToLower(name));
  return found == headers.end() ? "" : found->second;
}

void Response::require_success() const {
  if (status / 100 == 2) return;
  beast::error_code ignored;
  const boost::json::value document = boost::json::parse(body, ignored);
  const auto text_at = [&](std::string_view pointer, BytesView if_missing) {
    const boost::json::value* found = document.find_pointer(pointer, ignored);
    return found != nullptr && found->is_string() ? BytesView(found->get_string()) : if_missing;
  };
  const BytesView cause = text_at("/error", BytesView(body).substr(0, 200));
  throw received_error(code_of(status), text_at("/code", {}),
                       fmt::format("{} (HTTP {})", cause, status));
}

std::string normal_url(std::string_view url) {
  if (url.ends_with('/')) url.remove_suffix(1);
  const auto parsed = boost::urls::parse_uri(url);
  if (!parsed || (parsed->scheme() != "http" && parsed->scheme() != "https") ||
      parsed->encoded_host().empty() || parsed->has_userinfo() || parsed->encoded_origin() != url) {
    throw Error(Code::kInvalid, "'{}' is not a node's URL, such as http://127.0.0.1:7000", url);
  }
  return std::string(url);
}

std::string percent_encode(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace tidecp::client
