// Typed messages over the network. A message is a plain struct with `static constexpr std::uint16_t type`
// and, if it is a call, `using Reply`.
#pragma once

#include <future>
#include <unordered_map>

#include "base/serial.hpp"
#include "base/threads.hpp"
#include "net/network.hpp"

namespace cairn::net {

/// The Reply of a call that is answered with a body alone is Buffer.
template <class Message>
using ReplyOf = typename Message::Reply;

/// A message with a `priority` field has its body, or that of its reply, paced accordingly.
template <class Message>
Priority priority_of(const Message& message) {
  if constexpr (requires { message.priority; }) return std::min(message.priority, last_priority);
  return Priority::small_read;
}

/// The same for a `precedence` field and its reply.
template <class Message>
std::uint8_t precedence_of(const Message& message) {
  if constexpr (requires { message.precedence; }) return message.precedence;
  return 0;
}

template <class Message>
Outgoing pack(const Message& message, std::vector<Buffer> body = {}, Buffer reply_place = {}) {
  return {Message::type, serial::encode(message), std::move(body), priority_of(message),
          std::move(reply_place)};
}

/// Throws Invalid.
template <class Message>
Message parse(const Incoming& in) {
  auto message = attempt([&] { return serial::decode<Message>(in.head); });
  if (!message.ok())
    fail(Errc::invalid, "malformed message of type {}: {}", in.type, message.failure().message);
  return std::move(message.value());
}

/// Sends a request that has been packed.
template <class Request>
std::uint64_t call_packed(Channel& channel, Outgoing message, Millis timeout,
                          Callback<ReplyOf<Request>> done) {
  message.withdrawable = std::is_same_v<ReplyOf<Request>, Buffer> || message.claim;
  return channel.call(std::move(message), timeout, [done = std::move(done)](Result<Incoming> got) {
    if (!got.ok()) return done(got.failure());
    if constexpr (std::is_same_v<ReplyOf<Request>, Buffer>) {
      done(std::move(got.value().body));
    } else {
      done(attempt([&] { return serial::decode<ReplyOf<Request>>(got.value().head); }));
    }
  });
}

template <class Request>
std::uint64_t call(Channel& channel, const Request& request, Millis timeout, Callback<ReplyOf<Request>> done,
                   std::vector<Buffer> body = {}, Buffer reply_place = {}) {
  return call_packed<Request>(channel, pack(request, std::move(body), std::move(reply_place)), timeout,
                              std::move(done));
}

/// Starts a call whose result a thread outside the network will wait for.
template <class Request>
std::future<Result<ReplyOf<Request>>> start(Channel& channel, const Request& request, Millis timeout,
                                            std::vector<Buffer> body = {}) {
  auto promise = std::make_shared<std::promise<Result<ReplyOf<Request>>>>();
  auto future = promise->get_future();
  call(
      channel, request, timeout, [promise](auto result) { promise->set_value(std::move(result)); },
      std::move(body));
  return future;
}

/// Cancels a call when a stop is requested, for as long as this lives.
class CancelOnStop {
 public:
  void arm(const std::stop_token& stop, const std::weak_ptr<Channel>& channel, std::uint64_t ticket) {
    if (!stop.stop_possible()) return;
    callback_.emplace(stop, [channel, ticket] {
      if (const auto same = channel.lock()) same->cancel(ticket);
    });
  }

 private:
  std::optional<std::stop_callback<std::function<void()>>> callback_;
};

/// A received call, apart from its head.
template <class Request>
struct Call {
  Buffer body;
  Callback<ReplyOf<Request>> reply;
  Owner client = Owner::none;
  std::uint64_t peer = 0;  ///< The connection's Peer::id.
  std::stop_token withdrawn;
  std::shared_ptr<Peer> from;
};

/// Passes each message to the handler for its type. Register all handlers before listening.
class Router {
 public:
  template <class Request>
  void on_call(std::function<void(Request, Call<Request>)> handler) {
    add(Request::type,
        [handler = std::move(handler)](const std::shared_ptr<Peer>& peer, Incoming in, Respond respond) {
          Request request = parse<Request>(in);
          auto reply = [respond = std::move(respond), priority = priority_of(request),
                        precedence = precedence_of(request)](Result<ReplyOf<Request>> result) {
            if (!result.ok()) return respond(result.failure());
            if constexpr (std::is_same_v<ReplyOf<Request>, Buffer>) {
              respond(Outgoing{.type = Request::type,
                               .body = {std::move(result.value())},
                               .priority = priority,
                               .precedence = precedence});
            } else {
              respond(Outgoing{Request::type, serial::encode(result.value()), {}, priority});
            }
          };
          handler(std::move(request), {std::move(in.body), std::move(reply), peer->client(), peer->id(),
                                       std::move(in.withdrawn), peer});
        });
  }

  template <class Notice>
  void on_notice(std::function<void(Notice, const std::shared_ptr<Peer>&)> handler) {
    add(Notice::type, [handler = std::move(handler)](const std::shared_ptr<Peer>& peer, const Incoming& in,
                                                     const Respond&) { handler(parse<Notice>(in), peer); });
  }

  /// For ServerHooks::on_message.
  void route(const std::shared_ptr<Peer>& peer, Incoming in, Respond respond) const {
    const auto found = handlers_.find(in.type);
    if (found == handlers_.end()) fail(Errc::invalid, "unknown message type {}", in.type);
    found->second(peer, std::move(in), std::move(respond));
  }

 private:
  using Handler = decltype(ServerHooks::on_message);

  void add(std::uint16_t type, Handler handler) {
    if (!handlers_.emplace(type, std::move(handler)).second) {
      fail(Errc::invalid, "message type {} has two handlers", type);
    }
  }

  std::unordered_map<std::uint16_t, Handler> handlers_;
};

/// Answers a call with what `work` returns or throws, on one of the pool's threads.
template <class Request, class Work>
void serve_on(Pool& pool, Router& router, Work work) {
  router.on_call<Request>([&pool, work = std::move(work)](Request request, Call<Request> call) {
    pool.run([work, request = std::move(request),
              reply = std::move(call.reply)] { reply(attempt([&] { return work(request); })); },
             call.client);
  });
}

/// The same for work that does not block.
template <class Request, class Work>
void serve_now(Router& router, Work work) {
  router.on_call<Request>([work = std::move(work)](Request&& request, const Call<Request>& call) {
    call.reply(work(std::move(request)));
  });
}

}  // namespace cairn::net
