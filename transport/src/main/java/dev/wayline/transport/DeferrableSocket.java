package dev.wayline.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;

/**
 * Lets a client's input stay in its socket until the next batch. Netty's epoll is level-triggered,
 * so each poll reports an ignored event again.
 *
 * <p>Only a socket that was silent during the last batch interval waits. So a handshake, an upload
 * and a connection that many workers share are read at every poll.
 */
final class DeferrableSocket implements EpollIoHandle {
  private final EpollIoHandle delegate;
  private final PhasedIoHandler loop;
  private long lastEventNanos = System.nanoTime();
  private boolean isClient;

  DeferrableSocket(EpollIoHandle delegate, PhasedIoHandler loop) {
    this.delegate = delegate;
    this.loop = loop;
  }

  void markAsClient() {
    isClient = true;
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (isClient
        && loop.defersInput(lastEventNanos)
        && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN)) {
      return;
    }
    lastEventNanos = loop.getPollNanos();
    delegate.handle(registration, event);
  }

  @Override
  public FileDescriptor fd() {
    return delegate.fd();
  }

  @Override
  public void registered() {
    delegate.registered();
  }

  @Override
  public void unregistered() {
    loop.removeSocket(delegate);
    delegate.unregistered();
  }

  @Override
  public void close() throws Exception {
    delegate.close();
  }
}
